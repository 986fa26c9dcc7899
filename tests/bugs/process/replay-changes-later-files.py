#!/usr/bin/env python3
# Bug R41.
"""What a replay from the start does before joining must not change, or go by, a file that the job has written since."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
MODEL = f"exec(open('{HERE}/reads_before_joining.py').read())\n"
WRAPPED = "sys.exit(subprocess.call(sys.argv[1], close_fds=False))"
# The replay begins before the result is written, as if by a rank that runs on.
AWAITED = "os.system('test -d out/replays || exit; mkdir out/begun; until test -d out/written; do sleep 0.02; done')\n"
GO_ON = {"in-place": "os.system('printf zz | dd of=out/result conv=notrunc status=none')\n" + MODEL,
         "wrapper": "os.system(': > out/result')\n" + WRAPPED,
         "read-back": "assert os.system('echo new > out/result; echo newer > tmp; mv tmp out/result; grep -q newer out/result') == 0\n" + MODEL}
MAY_STOP = {"update": "os.system('printf zz 1<> out/result')\n" + MODEL,
            "meanwhile": AWAITED + "os.system('rm -f out/result')\n" + MODEL,
            "read": "os.system('cp restart out/input')\n" + MODEL}


def test(folder):
    program, wrong = build(folder, "reads_early.c"), []
    for case, text in {**GO_ON, **MAY_STOP}.items():
        (result := (cwd := fresh(folder, case)) / "out/result").parent.mkdir()
        for name, contents in {"restart": "0", "hold": "", "out/input": "0", "model.py": "import os, subprocess, sys\n" + text}.items():
            (cwd / name).write_text(contents)
        job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", PYTHON, "model.py", program, env={"UNSAVED": "1"})
        job.until("it holds", lambda: "holding" in job.stdout)
        await_tick(cwd / "hold")
        for name in ["restart"] * (case == "read") + ["out/result"] * (case != "meanwhile"):
            (cwd / name).write_text("kept")
        (cwd / "out/replays").mkdir()
        await_tick(cwd / "hold")
        if not is_descendant(pid := job.where(0)["pid"]) or os.getpgid(pid) == job.process.pid:
            raise CannotRun("the rank has ended, or has no group of its own")
        os.killpg(os.getpgid(pid), signal.SIGKILL)
        if case == "meanwhile":
            job.until("the replay has begun", lambda: job.events("restored"))
            await_tick(cwd / "hold")
            result.write_text("kept")
            (cwd / "out/written").mkdir()
        (cwd / "hold").unlink()
        has_stopped = job.wait() == 1 and case in MAY_STOP and "a second time" in job.stderr
        found = (result.exists() and result.read_text(), (cwd / "out/input").read_text())
        if found != ("kept", "0") or (cwd / "out/begun").exists() or job.wait(0) != 0 and not has_stopped:
            wrong.append(f"{case}: exit code {job.wait(0)} and {found} ({job.last_words()})")
    return not wrong, "; ".join(wrong) or "each file was left alone"


def await_tick(file):
    """Files get their times from a coarse clock."""
    now = time.time()
    wait_for("a later time", lambda: file.touch() or file.stat().st_mtime > now)


main(test)
