#!/usr/bin/env -S python3 -B
# Bug L7.
"""A program's O_SYNC, O_DSYNC, RWF_SYNC and syncfs report success and make nothing durable. Its fsync does.

CONTROL=1 runs it under stock MPICH."""
import os
import powercut as pc


def test(lab):
    is_stock = os.environ.get("CONTROL")
    program = lab.compile("syncer.c", "mpicc.mpich" if is_stock else None)
    disk, lost = lab.job_on(lab.disk("local", "64M", owner=lab.desk)), []
    for way in ("fsync", "O_SYNC", "O_DSYNC", "RWF_SYNC", "syncfs"):
        (lab.job / way).touch()
        disk.sync()
        with open(lab.folder / way, "wb") as out:
            words = ["mpiexec.mpich"] if is_stock else [lab.holdfast, "run", "-q"]
            lab.desk.spawn([*words, "-n", "1", program, way], cwd=lab.job, stdout=out)
        said = pc.wait_for("the program's word", lambda: pc.read(lab.folder / way))
        pc.time.sleep(0.5)
        lab.cut(lab.desk)
        lab.boot(lab.desk)
        if said == b"durable\n" and pc.read(lab.job / way) != b"x" * 65536:
            lost.append(way)
    return not lost, f"writes that the program was told are durable, and that a power cut lost: {', '.join(lost) or 'none'}"


pc.main(test)
