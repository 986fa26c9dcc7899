#!/usr/bin/env -S python3 -B
# Bug L656. Expected to fail.
"""A command removes one of two names of an open file, on another disk than the job directory's. The launcher's computer is then lost.
`attach` must find the file. With --control it is first linked to the name that the refusal gives."""
import os
import sys

import powercut as pc


def test(lab):
    program, elsewhere = lab.compile("../process/moves_open_log.c"), lab.disk("elsewhere", "32M").path
    lab.start_pool(3, disks=False)
    job = lab.run("-n", "1", "--allow-write", elsewhere, program, "removed", elsewhere)
    pc.wait_for("the removal", lambda: b"waiting" in job.stdout(), 15)
    lab.cut(lab.desk), lab.boot(lab.desk)
    if "--control" in sys.argv:
        os.link(elsewhere / "other", elsewhere / "log (deleted)")
    (elsewhere / "go").touch()
    code = (attach := lab.launch("attach", "1")).wait(20)
    if code != 0 and f"{elsewhere}/log" not in attach.stderr():
        raise pc.CannotRun(f"the code is {code}: {attach.last_words()}")
    return code == 0 and pc.read(elsewhere / "other") == b"12345678", f"the code is {code}: {attach.last_words()}"


pc.main(test)
