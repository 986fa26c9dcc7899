#!/usr/bin/env python3
# Bug R12.
"""Each machine has another build of a library that is loaded late. A replay must wait until one has the first, and be right."""
import sys
sys.dont_write_bytecode = True
from harness import *

INSTALLED = "/usr/local/lib"


def test(folder):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        print("skipped: this needs mount namespaces")
        sys.exit(77)
    program = build(folder, "loads_installed.c", "-ldl")
    install = lambda index: f"echo 'int version = {index};' | gcc -shared -x c -o {folder}/m{index}/libphysics.so -"
    setup = lambda index: f"mkdir {folder}/m{index} && {install(index)} && mount --bind {folder}/m{index} {INSTALLED}"
    pool = Pool(folder, machines=4, slots=1, setup=setup)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--checkpoint-every", "600s", program, pool=pool, env={"LD_LIBRARY_PATH": INSTALLED})
    job.until("it holds", lambda: "holding" in job.stdout)
    first = job.where(0)["machine"]
    pool.crash(first)
    job.until("no machine is left", lambda: job.events("restored") or job.stderr.count("is passed over") >= 3)
    if not job.events("restored"):
        mended = next(name for name in pool.agents if name != first)
        shutil.copy(folder / first / "libphysics.so", folder / mended)
    hold.unlink()
    if job.wait(60) != 0:
        raise CannotRun(f"exit code {job.wait(0)}: {job.last_words()}")
    used = "m" + job.stdout.split()[-1]
    return used == first, f"exit code 0; the rank began on {first}, and its result is from the library of {used}"


main(test)
