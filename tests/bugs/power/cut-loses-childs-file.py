#!/usr/bin/env -S python3 -B
# Bug M12.
"""A replay skips a child that has ended, so its file must outlive a power cut amid the job."""
import powercut as pc

RANK = """import ctypes, subprocess, time
ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL).MPI_Init(None, None)
subprocess.run("mkdir draft && echo kept > draft/note && mv draft final", shell=True, check=True)
print("written", flush=True)
time.sleep(600)
"""


def test(lab):
    disk = lab.job_on(lab.disk("plain", "64M", owner=lab.desk))
    lab.start_pool(3, disks=False)
    job = lab.run("-n", "1", "/usr/bin/python3", "-c", RANK)
    pc.wait_for("the child's end", lambda: pc.read(job.out))
    lab.cut(lab.desk, *lab.machines)
    found = pc.read(disk.path / "job/final/note")
    return found == b"kept\n", f"after the cut the file has {found}"


pc.main(test)
