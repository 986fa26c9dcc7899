#!/usr/bin/env -S python3 -B
# Bug Z2.
"""A child reads its rank's temporary file and writes another, on a machine with its own `/var/tmp`. The rank is killed amid that,
and in a second job its machine is lost. In a third the launcher is replaced. Each must end with the right sum."""
from harness import Job, fresh, main
from short_models import Cue
from split_folders import split_model, split_pool

BODY = r"""
    mkdtemp(name), put(in("input"), "4 6");
    sprintf(other, "cat $F/input > $F/output; mkdir -p __pycache__/written; while test -e /proc/%s; do sleep 0.02; done", argv[1]);
    child(other), found = total(in("output"));
    unlink(in("input")), unlink(in("output")), rmdir(name);
"""


def test(folder):
    program, pool, saw = split_model(folder, BODY), split_pool(folder), []
    faults = [lambda job: job.kill_rank(0), lambda job: job.attach(pool), lambda job: pool.crash(job.where(0)["machine"])]
    for number, fault in enumerate(faults):
        cue, job_folder = Cue(), fresh(folder, f"run{number}")
        job = Job(job_folder, "-n", 1, "--checkpoint-every", "600s", program, cue.pid, pool=pool)
        job.until("the child's write", (job_folder / "__pycache__/written").exists)
        fault(job)
        cue.give()
        saw.append((job.wait(), job.stdout, job.stderr[-500:]))
    wrong = [it for it in saw if it[:2] != (0, "10\n")]
    return not wrong, f"{len(wrong)} of {len(saw)} jobs are wrong: {wrong}"


main(test)
