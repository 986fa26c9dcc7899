#!/usr/bin/env python3
# Bug R41.
"""A replay from the start must not discard the job's results by what it does before joining. One that harms none must go on."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
MODEL = f"exec(open('{HERE}/reads_before_joining.py').read())\n"
WRAPPED = "sys.exit(subprocess.call(sys.argv[1] + ' {}', shell=True, close_fds=False))"
HARMFUL = {"remove": "os.system('rm -rf out; mkdir out')\n" + MODEL,
           "empty": "os.system('cp restart out/result')\n" + MODEL,
           "rename": "os.system('mv out out.$$; mkdir out')\n" + MODEL,
           "replace": "open('new', 'w').close(); os.replace('new', 'out/result')\n" + MODEL,
           "wrapper": "os.system('rm -rf out; mkdir out')\n" + WRAPPED.format("")}
HARMLESS = {"inputs": "os.system('rm -f out/input; cp model.py out/input')\n" + MODEL,
            "redirected": "os.system('rm -f log')\n" + WRAPPED.format("> log"),
            "piped": WRAPPED.format("| tee log")}


def test(folder):
    program = build(folder, "reads_early.c")
    for case, text in {**HARMFUL, **HARMLESS}.items():
        (result := (cwd := fresh(folder, case)) / "out/result").parent.mkdir()
        for name, contents in {"restart": "0", "hold": "", "model.py": "import os, subprocess, sys\n" + text}.items():
            (cwd / name).write_text(contents)
        job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", PYTHON, "model.py", program, env={"UNSAVED": "1"})
        job.until("it holds", lambda: "holding" in job.stdout or case == "redirected" and b"holding" in read(cwd / "log"))
        await_tick(cwd / "hold")
        result.write_text("kept")
        await_tick(cwd / "hold")
        if not is_descendant(pid := job.where(0)["pid"]) or os.getpgid(pid) == job.process.pid:
            raise CannotRun("the rank has ended, or has no group of its own")
        os.killpg(os.getpgid(pid), signal.SIGKILL)
        (cwd / "hold").unlink()
        has_stopped = job.wait() == 1 and case in HARMFUL and "a second time" in job.stderr
        if read(result) != b"kept" or job.wait(0) != 0 and not has_stopped:
            return False, f"{case}: exit code {job.wait(0)}, and the result is {read(result)}: {job.last_words()}"
    return True, "the result was kept"


def await_tick(file):
    """Files get their times from a coarse clock."""
    now = time.time()
    wait_for("a later time", lambda: file.touch() or file.stat().st_mtime > now)


def read(path):
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""


main(test)
