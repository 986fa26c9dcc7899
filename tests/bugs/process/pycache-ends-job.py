#!/usr/bin/env python3
# Bug M8.
"""A Python job must outlive a lost rank although its user has meanwhile imported one of its modules, say to plot the output."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable


def run(folder, name, imports):
    cwd = fresh(folder, name)
    shutil.copy(HERE / "imports_helper.py", cwd)
    (cwd / "physics.py").write_text("def energy(rank):\n    return rank + 0.5\n")
    (cwd / "hold").touch()
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", PYTHON, "imports_helper.py")
    job.until("it holds", lambda: "holding" in job.stdout)
    if imports:
        subprocess.run([PYTHON, "-E", "-c", "import physics"], cwd=cwd, check=True)
    job.kill_rank(1)
    if job.where(1)["checkpoint"]:
        raise CannotRun("the rank had a checkpoint already")
    time.sleep(1)
    (cwd / "hold").unlink()
    job.wait(40)
    return job


def test(folder):
    if (control := run(folder, "control", False)).wait(0) != 0:
        raise CannotRun(f"the control failed: {control.last_words()}")
    job = run(folder, "imported", True)
    if job.wait(0) == 0 and (job.cwd / "result.1").read_text() == "1.5\n":
        return True, "the job outlived the lost rank"
    return False, f"one lost rank ended the job with {job.wait(0)}: {job.last_words()}"


main(test)
