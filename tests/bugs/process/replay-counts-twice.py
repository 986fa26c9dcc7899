#!/usr/bin/env python3
# Bug M411.
"""A command reads a file and writes it anew, and a replay from the start runs it again. The code must not be 0 if that has
changed the file once more. If it has not, the job must go on."""
import sys
sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
MODEL = """import subprocess, sys
subprocess.run(sys.argv[1], shell=True, check=True)
sys.exit(subprocess.call(sys.argv[2], close_fds=False))
"""
GO_ON = {"edited": "sed -i s/.*/5/ input; sed -i s/.*/1/ input",
         "dated": "test -f grid || printf 1 > grid; cat grid > input; date +%N > started; cat started"}
STOP = {"emptied": "count=$(cat input); printf $((count + 1)) > input",
        "replaced": "printf $(($(cat input) + 1)) > new; mv new input"}


def run(folder, program, case, command):
    cwd = fresh(folder, case)
    for name, contents in {"restart": "0", "hold": "", "input": "0", "model.py": MODEL}.items():
        (cwd / name).write_text(contents)
    job = Job(cwd, "-n", 1, "--checkpoint-every", "600s", PYTHON, "model.py", f"({command}) > /dev/null", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    if not is_descendant(pid := job.where(0)["pid"]) or os.getpgid(pid) == job.process.pid:
        raise CannotRun("the rank has ended, or has no group of its own")
    os.killpg(os.getpgid(pid), signal.SIGKILL)
    (cwd / "hold").unlink()
    found = (job.wait(), (cwd / "input").read_text())
    is_right = found == (0, "1") or case in STOP and found[0] == 1 and "input a second time" in job.stderr
    return None if is_right else f"{case}: it gave {found}"


def test(folder):
    program = build(folder, "reads_early.c")
    with ThreadPoolExecutor(2) as threads:
        wrong = list(filter(None, threads.map(lambda case: run(folder, program, *case), {**GO_ON, **STOP}.items())))
    return not wrong, "; ".join(wrong) or "each replay went on, unless it had counted twice"


main(test)
