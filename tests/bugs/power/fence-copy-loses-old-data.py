#!/usr/bin/env -S python3 -B
# Bug L12.
"""A machine is lost while a child has a file open, so the launcher renames a copy over that. A power cut must not then lose
what the file had durably before the job began, which the program never touched.

It needs a file system that does not flush at a rename by itself, here ext4 with noauto_da_alloc."""
import time

import powercut as pc

OLD = 128 << 20


def test(lab):
    disk = lab.job_on(lab.disk("local", owner=lab.desk, options="noauto_da_alloc"))
    data = lab.job / "data"
    data.write_bytes(b"o" * OLD)
    disk.sync()
    inode = data.stat().st_ino
    lab.start_pool(4, slots=1, disks=False)
    lab.run("-n", "1", lab.compile("child_holds_data.c"))
    pc.wait_for("the child", (lab.job / "opened").exists)
    lab.machine(lab.events("started", rank=0)[0]["machine"]).power_off()
    lab.wait_event("lost")
    lab.ask("cancel", "1")
    lab.run("-n", "1", lab.compile("child_holds_data.c"))
    pc.wait_for("the copy", lambda: data.stat().st_ino != inode, every=0.001)
    disk.commit_journal()  # As any fsync on that disk does, or the kernel every 5 s.
    time.sleep(1)
    lab.cut(lab.desk)
    left = pc.read(data)[:OLD].count(b"o")
    return left == OLD, f"of the {OLD >> 20} MiB that were on the disk before the job began, {left >> 20} MiB are left"


pc.main(test)
