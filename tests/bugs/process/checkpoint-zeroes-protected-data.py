#!/usr/bin/env python3
# Bug I5.
"""A checkpoint must leave a plug-in's data as it is, also while that is PROT_NONE."""
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main


def test(folder):
    program, plug_in = build(folder, "locked_table.c", "-ldl"), build(folder, "table_plug_in.c", "-shared", "-fPIC")
    job = Job(fresh(folder, "job"), "-n", 2, "--checkpoint-every", "1s", program, plug_in, pool=Pool(folder, 3, 2))
    code, got = job.wait(120), job.stdout.strip()
    return (code, got) == (0, "6200"), f"code {code} and {got!r} after {len(job.events('saved'))} checkpoints"


main(test)
