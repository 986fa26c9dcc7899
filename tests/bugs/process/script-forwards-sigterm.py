#!/usr/bin/env -S python3 -B
# Bug A302. Expected to fail.
"""A stranger's SIGTERM reaches a rank's shell script, whose trap passes it on. That must not stop the solver early with code 0.

With --control no signal is sent."""
import os
import signal
import sys
import time

from harness import Job, build, fresh, main

SCRIPT = """trap 'kill $solver' TERM
"$1" handler & solver=$!
echo $$ > script.new && mv script.new script
wait $solver || wait $solver
"""


def test(folder):
    cwd = fresh(folder, "job")
    (cwd / "run.sh").write_text(SCRIPT)
    job = Job(cwd, "-n", 1, "bash", "run.sh", build(folder, "takes_sigterm.c", "-pthread"))
    job.until("the start", lambda: (cwd / "ready").exists() and (cwd / "script").exists())
    if "--control" not in sys.argv:
        os.kill(int((cwd / "script").read_text()), signal.SIGTERM)
    # A signal that is dropped leaves nothing to wait for.
    deadline = time.monotonic() + 3
    while job.process.poll() is None and time.monotonic() < deadline:
        time.sleep(0.05)
    (cwd / "gate").touch()
    result = job.wait(), job.stdout
    return result != (0, "stopped\n"), f"the code and the output are {result}"


main(test)
