#!/usr/bin/env -S python3 -B
# Bug L11.
"""As local-restart-doubles-stdout.py, but the job prints to a pipe, whose reader outlives the cut.
If the cut falls between a write and its record, `restart` must name those bytes, and only they may come twice."""
import os
import re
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
    first = pc.read(stdout)
    restart = lab.launch("restart", archive, pool=False, stdout=stdout)
    code, named = restart.wait(60), re.search(r"they are the first (\d+)", restart.stderr())
    rest = restart.stdout()[len(first):]
    doubtful = rest[:min(int(named[1]), 4096)] if named else b""
    lines = (first.removesuffix(doubtful) + rest).splitlines()
    return code == 0 and len(lines) == 101, f"restart exited with {code}; {len(lines)} lines for 101"


pc.main(test)
