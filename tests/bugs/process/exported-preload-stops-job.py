#!/usr/bin/env -S python3 -B
# Bug I125.
"""A script may export a PMPI tool's LD_PRELOAD, and run other commands before its program."""
from harness import Job, build, fresh, main


def test(folder):
    (folder / "tool.c").write_text("#include <mpi.h>\nint MPI_Finalize(void) { return PMPI_Finalize(); }\n")
    tool, program = build(folder, folder / "tool.c", "-shared", "-fPIC"), build(folder, "unrecorded.c", "-pthread")
    (script := folder / "run.sh").write_text(f"#!/bin/sh\nexport LD_PRELOAD={tool}\nmkdir -p out\nexec {program} nothing\n")
    script.chmod(0o755)
    job = Job(fresh(folder, "job"), "-n", 2, script)
    return job.wait() == 0 and "holding" in job.stdout, f"code {job.wait(0)}. {job.last_words()}"


main(test)
