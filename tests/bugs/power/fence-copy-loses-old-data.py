#!/usr/bin/env -S python3 -B
# Bug L12.
"""A rank is lost in a bulk write, so the launcher renames an unsynced copy over the file. A power cut then loses what the
file had durably before the job began, which the program never touched.

It needs a file system that does not flush at a rename by itself, here ext4 with noauto_da_alloc. CONTROL=1 loses no rank."""
import os
import powercut as pc

OLD = 128 << 20


def test(lab):
    disk = lab.job_on(lab.disk("local", owner=lab.desk, options="noauto_da_alloc"))
    data = lab.job / "data"
    data.write_bytes(b"o" * OLD)
    disk.sync()
    inode = data.stat().st_ino
    lab.start_pool(4, slots=1, disks=False, beside=True)
    lab.run("--checkpoint-every", "1s", "-n", "3", lab.compile("bulk.c"), "n", "200")
    lab.wait_event("saved", rank=2)
    (lab.job / "go").touch()
    pc.wait_for("the bulk write", lambda: data.stat().st_size > OLD + (10 << 20), every=0.005)
    if not os.environ.get("CONTROL"):
        lab.machine(lab.events("started", rank=2)[0]["machine"]).power_off()
        pc.wait_for("the copy", lambda: data.stat().st_ino != inode, every=0.001)
    disk.commit_journal()  # as any fsync on that disk does, or the kernel every 5 s
    pc.time.sleep(1)
    lab.cut(lab.desk)
    left = pc.read(data)[:OLD].count(b"o")
    return left == OLD, f"of the {OLD >> 20} MiB that were on the disk before the job began, {left >> 20} MiB are left"


pc.main(test)
