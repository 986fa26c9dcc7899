#!/usr/bin/env -S python3 -B
# Bug L71.
"""A program's syncfs must also make durable what its children, or programs before it, have written on that file system."""
import powercut as pc


def test(lab):
    program = lab.compile("syncer.c")
    disk = lab.job_on(lab.disk("local", "64M", owner=lab.desk))
    (lab.job / "syncfs").touch()
    disk.sync()
    (lab.job / "other").write_bytes(b"y" * 65536)
    with open(lab.folder / "said", "wb") as out:
        lab.desk.spawn([lab.holdfast, "run", "-q", "-n", "1", program, "syncfs"], cwd=lab.job, stdout=out)
    said = pc.wait_for("the program's word", lambda: pc.read(lab.folder / "said"))
    lab.cut(lab.desk)
    lab.boot(lab.desk)
    kept = pc.read(lab.job / "other").count(b"y")
    return (said, kept) == (b"durable\n", 65536), f"the program said {said.decode().strip()}, and a power cut left {kept} of 65536 bytes"


pc.main(test)
