#!/usr/bin/env -S python3 -B
# Bug L11. Expected to fail.
"""As local-restart-doubles-stdout.py, but the job prints to a pipe, whose reader outlives the cut."""
import os
import subprocess
import powercut as pc


def test(lab):
    job, archive = ["-n", "2", lab.compile("scribbler.c"), "100", "-"], lab.folder / "archive"
    lab.job_on(lab.disk("local", owner=lab.desk))
    pipe, stdout = lab.folder / "pipe", lab.folder / "stdout"
    os.mkfifo(pipe)
    reader = subprocess.Popen(["cp", pipe, stdout])
    lab.run("--checkpoint-every", "500ms", "--archive", archive, *job, stdout=pipe, pool=False)
    lab.wait_event("archived")
    printed = len(pc.read(stdout))
    pc.wait_for("more lines", lambda: len(pc.read(stdout)) > printed + 200)
    lab.cut(lab.desk), reader.wait()
    if lab.events("finished"):
        raise pc.CannotRun("the job ended too soon")
    lab.boot(lab.desk)
    restart = lab.launch("restart", archive, pool=False, stdout=stdout)
    code, lines = restart.wait(60), restart.stdout().splitlines()
    return code == 0 and len(lines) == 101, f"restart exited with {code}; {len(lines)} lines for 101"


pc.main(test)
