#!/usr/bin/env -S python3 -B
# Bug L8.
"""`--sync-files always` skips TMPDIR. If that is a file system of its own, a power cut gives a wrong result with code 0.

CONTROL=1 puts TMPDIR on the job's file system."""
import os
import powercut as pc


def test(lab):
    program = lab.compile("scribbler.c")
    _, stdout = lab.undisturbed("-n", "3", program, "160", "n")
    work, scratch = lab.job_on(lab.disk("work", owner=lab.desk)), lab.disk("scratch", owner=lab.desk)
    temporary = (work if os.environ.get("CONTROL") else scratch).path / "tmp"
    temporary.mkdir()
    lab.start_pool(3, disks=False)
    env = {"TMPDIR": str(temporary)}
    first = lab.run("--checkpoint-every", "1s", "--sync-files", "always", "-n", "3", program, "160", "n", temporary, env=env)
    lab.wait_event("saved", checkpoint=3)
    scratch.commit_journal()
    lab.cut(lab.desk)
    if lab.events("finished"):
        raise pc.CannotRun("the job ended too soon")
    lab.boot(lab.desk)
    attach = lab.launch("attach", env=env)
    code, last = attach.wait(90), lambda text: (text.splitlines() or [b""])[-1].decode().split(",")[0]
    return code == 0 and last(attach.stdout()) == last(stdout), \
        f"attach exited with {code} and printed `{last(attach.stdout())}` for `{last(stdout)}`"


pc.main(test)
