#!/usr/bin/env -S python3 -B
# Bug L730.
"""A disk that is mounted below a writable folder has failed before the job began. The job must not notice.
If it fails after a command has written to it, the job must not end with 0."""
import powercut as pc


def test(lab):
    program = lab.compile("scribbler.c")
    early, late = (pc.Disk(lab.folder / "tmp", name, "32M") for name in ("early", "late"))
    lab.disks += [early, late]

    def start(script):
        (lab.job / "wrapper").write_text(f"{script}\nexec {program} 1 -\n")
        return lab.run("-q", "-n", "1", "sh", "wrapper", pool=False)

    early.shut_down()
    if (code := (job := start("echo kept > note")).wait(60)) != 0:
        return False, f"the code is {code}: {job.last_words()}"
    job = start(f"echo lost > {late.path}/note; until [ -e go ]; do sleep 0.05; done")
    pc.wait_for("the command's write", lambda: pc.read(late.path / "note"))
    late.shut_down()
    (lab.job / "go").touch()
    code = job.wait(60)
    return code not in (0, None) and "late" in job.stderr(), f"after a lost write the code is {code}: {job.last_words()}"


pc.main(test)
