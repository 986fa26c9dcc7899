#!/usr/bin/env python3
# Bug R12.
"""Each machine has another version of a Python module. A rank that starts again elsewhere must not silently use that machine's."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
MODULES = "/usr/local/lib"


def test(folder):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode or PYTHON.startswith("/usr/local"):
        print("skipped: this needs mount namespaces, and the system's Python")
        sys.exit(77)
    setup = lambda index: f"mount -t tmpfs modules {MODULES} && echo 'energy = lambda rank: \"m{index}\"' > {MODULES}/physics.py"
    pool = Pool(folder, machines=4, slots=1, setup=setup)
    (hold := fresh(folder, "run") / "hold").touch()
    shutil.copy(HERE / "imports_helper.py", hold.parent)
    job = Job(hold.parent, "-n", 1, "--checkpoint-every", "600s", PYTHON, "-B", "imports_helper.py", pool=pool, env={"PYTHONPATH": MODULES})
    job.until("it holds", lambda: "holding" in job.stdout)
    first = job.where(0)["machine"]
    pool.crash(first)
    job.until("it is restored, or paused", lambda: job.events("restored") or "physics" in str(job.events("paused")))
    if not job.events("restored"):
        return True, "every other machine is passed over, and the pause names the module"
    if job.until_event("restored", rank=0)["checkpoint"]:
        raise CannotRun("the rank had a checkpoint already")
    hold.unlink()
    if job.wait(10) != 0:
        if "physics" not in job.stderr:
            raise CannotRun(f"exit code {job.wait(0)}: {job.last_words()}")
        return True, "the module was named"
    used = (job.cwd / "result.0").read_text().strip()
    return used == first, f"exit code 0; the rank began with the module of {first}, and its result is from that of {used}"


main(test)
