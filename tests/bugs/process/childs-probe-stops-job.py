#!/usr/bin/env python3
# Bug M530.
"""A child that finds out as `zip` does whether it can seek must not stop the job. One that then rewrites its header must."""
import sys
sys.dont_write_bytecode = True
from harness import *

ASK = "import ctypes; seek = ctypes.CDLL(None).lseek; at = ctypes.c_long(seek(file, 0, os.SEEK_CUR)); "


def start(folder, name, calls):
    (fresh(folder, name) / "data").touch()
    return Job(folder / name, "-n", 1, sys.executable, HERE / "uses_file_by_position.py", "end", ASK + calls)


def test(folder):
    jobs = [start(folder, "probe", "seek(file, at, os.SEEK_SET); os.write(file, b'1')"),
            start(folder, "header", "os.write(file, b'0'); seek(file, at, os.SEEK_SET); os.write(file, b'1')")]
    probe, header = [(job.wait(), (job.cwd / "data").read_text()) for job in jobs]
    is_noticed = header == (0, "1") or header[0] == 1 and "its rank's open file" in jobs[1].stderr
    return probe == (0, "1") and is_noticed, f"the probe gave {probe}, and the header {header}"


main(test)
