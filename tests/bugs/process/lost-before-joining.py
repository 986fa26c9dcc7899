#!/usr/bin/env python3
# Bug R41.
"""A rank that is lost before it joins must not append twice and end with code 0; one that only writes anew must go on."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import os, subprocess, time
{}
with open("pid.new", "w") as file: file.write(open("/proc/self/stat").read().split()[0])
os.replace("pid.new", "pid")
while os.path.exists("{}"): time.sleep(0.02)
exec(open("{}/reads_before_joining.py").read())
"""
CASES = {"own": "with open('diary', 'a') as file: print('started', file=file)",
         "child": "subprocess.run('echo started >> diary', shell=True)",
         "anew": "subprocess.run(': > diary; echo started >> diary', shell=True)"}


def test(folder):
    for case, action in CASES.items():
        cwd, hold = fresh(folder, case), folder / "hold"
        hold.touch()
        for name, text in {"restart": "0", "model.py": PROGRAM.format(action, hold, HERE)}.items():
            (cwd / name).write_text(text)
        job = Job(cwd, "-n", 1, "--machines", 3, PYTHON, "model.py")
        job.until("it has appended", (cwd / "pid").exists)
        if not is_descendant(pid := int((cwd / "pid").read_text())):
            raise CannotRun("the rank has ended")
        os.kill(pid, signal.SIGKILL)
        hold.unlink()
        has_stopped = job.wait() == 1 and "may append to" in job.stderr and case != "anew"
        if (cwd / "diary").read_text() != "started\n" or not (job.wait() == 0 or has_stopped):
            return False, f"{case}: exit code {job.wait(0)} and {(cwd / 'diary').read_text()!r}: {job.last_words()}"
    return True, "no line was doubled"


main(test)
