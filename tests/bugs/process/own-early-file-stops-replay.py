#!/usr/bin/env python3
# Bug M500.
"""A replay from the start must go on if its commands make and read again what they had made before the rank joined."""
import sys
sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
MODEL = """import subprocess, sys
subprocess.run(sys.argv[1], shell=True, check=True)
sys.exit(subprocess.call(sys.argv[2], close_fds=False))
"""
# `<>` opens a file as Fortran's OPEN does.
GO_ON = {"written": "printf 1 1<> grid; mv grid old; cp old grid; cp old input",
         "read": "test -f grid || printf 1 > grid; cat <> grid > input",
         "again": "printf 1 1<> input",
         "link": "printf 1 > grid; test -e link || ln -s grid link; cat link > input",
         "timeout": "timeout 60 sh -c 'printf 1 > grid'; cat grid > input"}
COUNT = "count=$(cat input); printf $((count + 1)) 1<> input"
STOP = {"counted": COUNT, "moved": COUNT + "; mv input old; cp old input"}


def run(folder, program, case, command):
    cwd = fresh(folder, case)
    for name, contents in {"restart": "0", "hold": "", "input": "0", "model.py": MODEL}.items():
        (cwd / name).write_text(contents)
    job = Job(cwd, "-n", 1, "--checkpoint-every", "600s", PYTHON, "model.py", command, program)
    job.until("it holds", lambda: "holding" in job.stdout)
    now = time.time()
    wait_for("a later time on files' coarse clock", lambda: (cwd / "hold").touch() or (cwd / "hold").stat().st_mtime > now)
    if not is_descendant(pid := job.where(0)["pid"]) or os.getpgid(pid) == job.process.pid:
        raise CannotRun("the rank has ended, or has no group of its own")
    os.killpg(os.getpgid(pid), signal.SIGKILL)
    (cwd / "hold").unlink()
    found = (job.wait(), (cwd / "input").read_text())
    is_right = found == (0, "1") or case in STOP and found == (1, "1") and "a second time" in job.stderr
    return None if is_right else f"{case}: it gave {found}"


def test(folder):
    program = build(folder, "reads_early.c")
    with ThreadPoolExecutor(3) as threads:
        wrong = list(filter(None, threads.map(lambda case: run(folder, program, *case), {**GO_ON, **STOP}.items())))
    return not wrong, "; ".join(wrong) or "each replay went on, and nothing was counted twice"


main(test)
