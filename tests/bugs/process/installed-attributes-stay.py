#!/usr/bin/env -S python3 -B
# Bug R12.
"""On a machine with the same bytes, a rank is shown the attributes that it first saw, and Python takes the bytecode there."""
import os
import subprocess
import sys

from harness import Job, Pool, fresh, main

INSTALLED = "/usr/local/share"
PROGRAM = f'''
import ctypes, importlib.machinery, os, time
mpi = ctypes.CDLL("libmpich.so.12")
mpi.MPI_Init(None, None)

def look():
    path, room = "{INSTALLED}/early.py", ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(-100, path.encode(), 0, 0x7ff, room) == 0
    with open(path) as file:
        found = os.fstat(file.fileno()), os.stat(path), os.lstat("{INSTALLED}/link"), os.stat("{INSTALLED}")
    return [(*it, it.st_mtime_ns) for it in found], room[16:56], room[96:144]

importlib.machinery.SourceFileLoader.source_to_code = None
import early
first = look()
print(first, flush=True)
while os.path.exists("hold"):
    time.sleep(0.02)
    mpi.MPI_Barrier(0x44000000)
import late
print(look())
mpi.MPI_Finalize()
'''


def test(folder):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True, check=False).returncode:
        print("skipped: this needs mount namespaces")
        sys.exit(77)

    def setup(index):
        own = fresh(folder, f"m{index}")
        (own / "link").symlink_to("early.py")
        for path in own / "early.py", own / "late.py", own / f"unused{index}.py":
            path.write_text("value = 1\n")
            path.chmod(0o664 if index == 3 else 0o644)
            os.utime(path, (1000 + index, 2000 + index))
        subprocess.run(["/usr/bin/python3", "-m", "compileall", "-q", own], check=True)
        return f"mount --bind {own} {INSTALLED}"

    # Only m3 has slots at first, and only m4 after its loss.
    pool, jobs = Pool(folder, machines=3, slots=0, setup=setup), []
    pool.slots = 2
    pool.add()
    for interval in "500ms", "600s":
        (fresh(folder, interval) / "hold").touch()
        (folder / interval / "program.py").write_text(PROGRAM)
        words = "-n", 1, "--checkpoint-every", interval, "--env", f"PYTHONPATH={INSTALLED}", "/usr/bin/python3", "program.py"
        jobs.append(Job(folder / interval, *words, pool=pool))
    for job in jobs:
        job.until("its first look", lambda job=job: job.stdout)
    saved = len(jobs[0].events("saved"))
    jobs[0].until("later checkpoints", lambda: len(jobs[0].events("saved")) >= saved + 2)
    pool.crash("m3")
    pool.add()
    for job in jobs:
        job.until_event("restored")
        (job.cwd / "hold").unlink()
    found = [(job.wait(), job.stdout.splitlines()) for job in jobs]
    return all(code == 0 and lines == lines[:1] * 2 for code, lines in found), f"it gave {found}"


main(test)
