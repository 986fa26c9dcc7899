#!/usr/bin/env python3
# Bug S40.
"""A large file that was made before joining, in a folder that each machine has for itself, must outlast that machine."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """mode = "r+b" if "old" in __import__("sys").argv else "w+b"
store, contents = open("{}/store", mode, 0), b"a" * 20000000 + bytes(3000000) + b"z" + bytes(3000000)
store.write(contents)
if "twice" in __import__("sys").argv: other = open(store.name)
exec(open("{}/reads_before_joining.py").read())
store.seek(0)
print(store.read() == contents)
"""


def test(folder):
    cwd, local = fresh(folder, "run"), fresh(folder, "local")
    for name, text in {"restart": "0", "hold": "", "model.py": PROGRAM.format(local, HERE)}.items():
        (cwd / name).write_text(text)
    old = f" && touch {local}/store" if "old" in sys.argv else ""
    pool = Pool(folder, machines=4, slots=1, setup=lambda index: f"mount -t tmpfs local {local}" + old * (index == 0))
    job = Job(cwd, "-n", 1, "--checkpoint-every", "1s", PYTHON, "model.py", *sys.argv[1:], pool=pool)
    if old:
        # Temporary folders are the launcher's, so no checkpoint can come to depend on a file that only one machine has.
        is_refused = job.wait() == 1 and f"No such file or directory: '{local}/store'" in job.stderr
        return is_refused and job.stdout == "", f"exit code {job.wait(0)}; {job.last_words()}"
    job.until("it holds, and is saved", lambda: "holding" in job.stdout and job.events("saved"))
    pool.crash(job.where(0)["machine"])
    job.until_event("lost")
    (cwd / "hold").unlink()
    wait_for("the job's end, or a refusal", lambda: job.process.poll() is not None or "cannot open" in job.stderr)
    return (job.wait(0), job.stdout) == (0, "holding\ntotal 10\nTrue\n"), f"exit code {job.wait(0)}; {job.last_words()}"


main(test)
