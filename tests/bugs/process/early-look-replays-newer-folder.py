#!/usr/bin/env python3
# Bug M13.
"""What a process has found in the job's directory before it joined, a replay must find again; also if the process is only a wrapper."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
LOOK = """import glob, os, socket, subprocess, sys
found = len(glob.glob('restart*')) + 10 * os.path.exists('restart.new')
own = 'rank' + os.environ['PMI_RANK']
if os.path.exists(own + '.old'): os.remove(own + '.old')
if not os.path.exists(own): os.mkdir(own); open(own + '/log', 'w').close()
subprocess.run('true')
found += int(open('restart').read())
(bar := socket.socket(socket.AF_UNIX)).set_inheritable(True)
print('found', found, flush=True)
"""
WRAPPERS = {"exec": LOOK + "os.execv(sys.argv[1], [sys.argv[1], str(found)])",
            "child": LOOK + "sys.exit(subprocess.run([sys.argv[1], str(found)], close_fds=False).returncode)"}


def test(folder):
    program = build(folder, "reads_early.c")
    cases = {name: ([PYTHON, "-c", text, program], 202) for name, text in WRAPPERS.items()}
    for name, (command, right) in {**cases, "late": (["--env", "HOLDFAST_ATTACH=init", program], 200)}.items():
        cwd = fresh(folder, name)
        for file in ("restart", "hold", "rank1.old"):
            (cwd / file).write_text("100")
        job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", *command, env={"UNSAVED": "1"})
        job.until("it holds", lambda: "holding" in job.stdout)
        for file in ("restart", "restart.new", "rank1/log" if name in WRAPPERS else "log"):
            (cwd / file).write_text("5000")
        old = job.where(1)
        os.killpg(os.getpgid(old["pid"]), signal.SIGKILL)
        job.until("rank 1 replays", lambda: job.where(1)["epoch"] > old["epoch"] or job.process.poll())
        (cwd / "hold").unlink()
        if job.wait() != 0 or not job.stdout.endswith(f"total {right}\n") or (cwd / file).read_text() != "5000":
            return False, f"{name}: exit code {job.wait(0)} and {job.stdout!r}: {job.last_words()}"
    return True, "each replay found what was first found"


main(test)
