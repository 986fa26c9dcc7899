#!/usr/bin/env -S python3 -B
# Bug A109.
"""A job loses another computer amid a child that appends to its result, and ends with 0. What that child appends later must not
reach the result. If no copy can take that file's place, the job must end with 1, and name it."""
import os
import uuid

from harness import Job, Pool, fresh, main
from short_models import Cue, model

BODY = r"""
    if (!fork()) {
        int file = open("result", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0644);
        await_end(argv[1]), write(file, "line\n", 5), _exit(0);
    }
    wait(NULL);
"""


def test(folder):
    def own_kernel(index):
        (boot := folder / f"boot{index}").write_text(f"{uuid.uuid4()}\n")
        return f"mount --bind {boot} /proc/sys/kernel/random/boot_id"

    pool, program, found = Pool(folder, 5, 1, setup=own_kernel), model(folder, BODY), []
    for has_two_names in False, True:
        cue = Cue()
        job = Job(fresh(folder, f"run{has_two_names}"), "-n", 1, program, cue.pid, pool=pool)
        result = job.cwd / "result"
        job.until("the child's open", result.exists)
        # This stands for the descriptor of a child that nothing on this computer can see.
        childs = os.open(result, os.O_PATH)
        if has_two_names:
            os.link(result, job.cwd / "other")
        pool.crash(job.where(0)["machine"])
        job.until("the restore", lambda job=job: job.where(0)["epoch"] > 0, 90)
        cue.give()
        code = job.wait()
        with open(f"/proc/self/fd/{childs}", "a") as woken:
            woken.write("late\n")
        found.append((code, "result. No copy" in job.stderr if has_two_names else result.read_text()))
    return found == [(0, "line\n"), (1, True)], f"the codes with the result and the message: {found}"


main(test)
