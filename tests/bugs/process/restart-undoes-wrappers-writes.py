#!/usr/bin/env -S python3 -B
# Bug R41.
"""`restart` must take back what a wrapper has written beside its program, to a file that it had open in the archived set."""
from concurrent.futures import ThreadPoolExecutor

import consent
from harness import Job, build, fresh, main, stop
from wrapping import PYTHON

SOURCE = r"""#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (*argv[1]) pclose(popen(argv[1], "r"));
    puts("runs"), fflush(stdout);
    while (!access("after", F_OK)) usleep(20000);
    return MPI_Finalize();
}
"""
WRAPPER = """import mmap, os, subprocess as sp, sys, time
log = open("log", sys.argv[2], 0)
while os.path.exists("before"): time.sleep(0.02)
if log.mode == "ab+": mapped = mmap.mmap(log.fileno(), 0)
child = sp.Popen([sys.argv[1], sys.argv[3]], stdout=sp.PIPE, close_fds=False)
child.stdout.readline()
if log.mode == "ab+": mapped[0] += 1
elif log.readable(): os.pwrite(log.fileno(), b"%d" % (int(log.read()) + 1), 0)
else: log.write(b"2")
open("done", "w").close()
sys.exit(child.wait())
"""
CASES = [("ab", "", "12"), ("r+b", "", "2"), ("ab", "true", "12"), ("r+b", "true", "2"), ("a+b", "", "2")]


def fault(folder, program, mode, child, expected):
    cwd, archive = fresh(folder, mode + child), folder / f"archive-{mode}{child}"
    for name in ("before", "after", "log"):
        (cwd / name).write_text("1")
    options = "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 1, "--machines", 3, *options, PYTHON, "-c", WRAPPER, program, mode, child)
    job.until_event("archived")
    (cwd / "before").unlink()
    job.until("the wrapper has written", (cwd / "done").exists)
    stop(job.process)
    (cwd / "after").unlink()
    again = consent.restart(archive, cwd, *["log"] * (mode == "ab"))
    found = again.returncode, (cwd / "log").read_text()
    return found != (0, expected) and f"{mode} {child} gave {found}: {again.stderr[-300:]}"


def test(folder):
    (source := folder / "wrapped.c").write_text(SOURCE)
    program = build(folder, source)
    with ThreadPoolExecutor(4) as threads:
        faults = list(filter(None, threads.map(lambda case: fault(folder, program, *case), CASES)))
    return not faults, "; ".join(faults) or "each write was there once"


main(test)
