#!/usr/bin/env python3
# Bug M340.
"""A child's write through its rank's descriptor must arrive, or else the job must fail. One that only asks or reads must work."""
import sys
sys.dont_write_bytecode = True
from harness import *

SIZE = 17_000_000


def start(folder, name, where, call, pool=None):
    with open(fresh(folder, name) / "data", "wb") as file:
        file.truncate(SIZE)
    return Job(folder / name, "-n", 1, sys.executable, HERE / "uses_file_by_position.py", where, call, pool=pool)


def is_stopped_or_right(job):
    code = job.wait()
    return code == 1 and "its rank's open file" in job.stderr or code == 0 and (job.cwd / "data").read_bytes()[:1] == b"1"


def test(folder):
    writers = [start(folder, "seek", "end", "os.lseek(file, 0, os.SEEK_SET); os.write(file, b'1')"),
               start(folder, "pwrite", "end", "os.pwrite(file, b'1', 0)")]
    others = [start(folder, "append", "end", "open(file, 'ab').write(b'1')")]
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode == 0:
        shared = fresh(folder, "shared")
        pool = Pool(folder, 1, 2, setup=lambda _: f"mount --bind -o ro {shared} {shared}")
        writers.append(start(shared, "write", "start", "os.write(file, b'1')", pool))
        others.append(start(shared, "read", "start", "os.read(file, 1)", pool))
    wrong = [job for job in writers if not is_stopped_or_right(job)] + [job for job in others if job.wait() != 0]
    return not wrong, f"wrong: {[(job.cwd.name, job.wait(), job.last_words()) for job in wrong]}"


main(test)
