#!/usr/bin/env python3
# Bug R12.
"""A rank first loads a library after a restore, and each machine has another build. It must wait, naming the file, until they agree."""
import shutil
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main

INSTALLED = "/usr/local/lib"


def test(folder):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True, check=False).returncode:
        print("skipped: this needs mount namespaces")
        sys.exit(77)

    def setup(index):
        install = f"echo 'int version = {index};' | gcc -shared -x c -o {folder}/m{index}/libphysics.so -"
        return f"mkdir {folder}/m{index} && {install} && mount --bind {folder}/m{index} {INSTALLED}"

    program, pool = build(folder, "loads_installed.c", "-ldl"), Pool(folder, machines=4, slots=1, setup=setup)
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--checkpoint-every", "600s", program, "late", pool=pool, env={"LD_LIBRARY_PATH": INSTALLED})
    job.until("it holds", lambda: "holding" in job.stdout)
    pool.crash(first := job.where(0)["machine"])
    job.until_event("restored")
    hold.unlink()
    job.until("a pause that names the file", lambda: job.process.poll() is not None or "libphysics.so" in str(job.events("paused")))
    for name in pool.agents.keys() - {first}:
        shutil.copy(folder / first / "libphysics.so", folder / name)
    code = job.wait(60)
    used = "m" + job.stdout.split()[-1]
    return (code, used) == (0, first), f"exit code {code}; the rank began on {first}, and its result is from the library of {used}"


main(test)
