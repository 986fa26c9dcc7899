#!/usr/bin/env python3
# Bug R12.
"""Machines with the same module are alike, whatever its time and bytecode, and whatever their own settings are. None is passed over."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
MODULES = "/usr/local/lib"
SOURCE = 'open("/etc/hosts").read()\nenergy = lambda rank: "right"\n'


def test(folder):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode or PYTHON.startswith("/usr/local"):
        print("skipped: this needs mount namespaces, and the system's Python")
        sys.exit(77)

    def setup(index):
        (own := fresh(folder, f"m{index}")).joinpath("physics.py").write_text(SOURCE)
        os.utime(own / "physics.py", (index, 1e9 + 100 * index))
        if index != 1:
            subprocess.run([PYTHON, "-m", "compileall", "-q", own], check=True)
        (own / "hosts").write_text(f"127.0.0.1 localhost m{index}\n")
        return f"mount --bind {own} {MODULES} && mount --bind {own}/hosts /etc/hosts"

    pool = Pool(folder, machines=4, slots=1, setup=setup)
    (hold := fresh(folder, "run") / "hold").touch()
    shutil.copy(HERE / "imports_helper.py", hold.parent)
    job = Job(hold.parent, "-n", 1, "--checkpoint-every", "600s", PYTHON, "-B", "imports_helper.py", pool=pool, env={"PYTHONPATH": MODULES})
    job.until("it holds", lambda: "holding" in job.stdout)
    pool.crash(job.where(0)["machine"])
    job.until("it is restored, or cannot be", lambda: job.events("restored") or "is passed over" in job.stderr)
    if "is passed over" in job.stderr:
        return False, job.last_words()
    hold.unlink()
    code = job.wait(60)
    return code == 0 and (job.cwd / "result.0").read_text().strip() == "right", f"exit code {code}: {job.last_words()}"


main(test)
