#!/usr/bin/env -S python3 -B
# Bug H200.
"""Every disk of a pool fills, so that its coordinators stop at their next write. The job's pause should name the full disks."""
import os
import subprocess
import powercut as pc


def use_up_reserve(disk):
    """Takes all but 32 KiB of the room that the seat keeps for its database, as hundreds of submissions would."""
    (database,) = disk.path.glob("**/member/snap/db")
    with open(database, "rb") as file:
        end = os.lseek(file.fileno(), 0, os.SEEK_HOLE)
    pc.sh("fallocate", "--punch-hole", "--offset", end + (32 << 10), "--length", "1G", database)
    subprocess.run(["dd", "if=/dev/zero", f"of={disk.path}/rest", "bs=4k", "oflag=append", "conv=notrunc"], capture_output=True)


def test(lab):
    lab.start_pool(3)
    program = lab.compile("scribbler.c")
    job = lab.run("--checkpoint-every", "60s", "-n", "2", program, "100000", "-")
    pc.wait_for("some lines", job.stdout)
    for disk in lab.disks:
        subprocess.run(["fallocate", "-l", "2G", disk.path / "filler"], capture_output=True)  # takes what there is
        subprocess.run(["dd", "if=/dev/zero", f"of={disk.path}/rest", "bs=4k"], capture_output=True)
        use_up_reserve(disk)
        use_up_reserve(disk)  # The seat may have been quicker.
    others = []
    stopped = lambda: sum(b"etcd waits for room" in pc.read(log) for log in lab.folder.glob("m?.log"))
    while not pc.poll(lambda: stopped() >= 2, 0.5):  # submissions make etcd's file grow
        if len(others) == 100:
            raise pc.CannotRun("etcd has not lacked room")
        others.append(lab.desk.spawn([lab.holdfast, "run", "--pool", lab.pool, "-n", "1", program, "1", "-", "x" * 50_000],
                                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    reason = lambda: "".join(event["reason"] for event in lab.events("paused")[-1:])
    pc.poll(lambda: "majority" in reason(), 30)
    is_named = pc.poll(lambda: "majority" in reason() and "full" in reason(), 3)
    return bool(is_named), f"the job is paused with `{reason()}`, and status says {lab.ask('status').stderr!r}"


pc.main(test)
