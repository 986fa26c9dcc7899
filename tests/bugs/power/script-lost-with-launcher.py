#!/usr/bin/env -S python3 -B
# Bug L14. Expected to fail.
"""A job's script has a command after its MPI program. The launcher is killed meanwhile, and the command is never run."""
import powercut as pc


def test(lab):
    (lab.job / "wrapper").write_text(f"{lab.compile('scribbler.c')} 60 -\ntouch after.$PMI_RANK\n")
    lab.start_pool(3, disks=False)
    first = lab.run("-n", "2", "sh", "wrapper")
    pc.wait_for("some lines", lambda: first.stdout().count(b"\n") >= 5)
    first.process.kill(), first.wait(20)
    code, made = lab.launch("attach").wait(60), len(list(lab.job.glob("after.*")))
    return (code, made) == (0, 2), f"attach exited with {code}, and the last command has run for {made} of 2 ranks"


pc.main(test)
