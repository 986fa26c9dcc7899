#!/usr/bin/env -S python3 -B
# Bug L11.
"""A job on a local pool prints to a file on another file system, and its computer loses power. That file and the restart's
stdout together must be one run's."""
import powercut as pc


def test(lab):
    job, archive = ["-n", "2", lab.compile("scribbler.c"), "100", "-"], lab.folder / "archive"
    lab.job_on(lab.disk("local", owner=lab.desk))
    stdout = lab.disk("other", owner=lab.desk).path / "stdout"
    first = lab.run("--checkpoint-every", "500ms", "--archive", archive, *job, stdout=stdout, pool=False)
    lab.wait_event("archived")
    printed = len(first.stdout())
    pc.wait_for("more lines", lambda: len(first.stdout()) > printed + 200)
    lab.cut(lab.desk)
    if lab.events("finished"):
        raise pc.CannotRun("the job ended too soon")
    lab.boot(lab.desk)
    restart = lab.launch("restart", archive, pool=False, stdout=stdout)
    code, lines = restart.wait(60), restart.stdout().splitlines()
    steps = [int(line.split()[1]) for line in lines if line.startswith(b"step")]
    return code == 0 and steps == list(range(100)) and len(lines) == 101, f"restart exited with {code}; {len(lines)} lines for 101"


pc.main(test)
