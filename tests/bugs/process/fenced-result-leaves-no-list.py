#!/usr/bin/env -S python3 -B
# Bug A109.
"""A job loses another computer amid a child that could append to its result, and ends with 0. A copy has then taken that file's
place, so nothing is left to warn anybody of."""
import uuid

from harness import Job, Pool, fresh, main
from short_models import Cue, model

BODY = r"""
    put("result", "a\n");
    if (!fork()) {
        if (access("../__pycache__/replay", F_OK)) open("result", O_WRONLY | O_APPEND), mkdir("../begun", 0755);
        await_end(argv[1]), _exit(0);
    }
    wait(NULL), write(open("result", O_WRONLY | O_APPEND), "b\n", 2);
"""


def test(folder):
    def own_kernel(index):
        (boot := folder / f"boot{index}").write_text(f"{uuid.uuid4()}\n")
        return f"mount --bind {boot} /proc/sys/kernel/random/boot_id"

    pool, cue = Pool(folder, 4, 1, setup=own_kernel), Cue()
    job = Job(fresh(folder, "run"), "-n", 1, model(folder, BODY, "#include <sys/stat.h>"), cue.pid, pool=pool)
    result = job.cwd / "result"
    job.until("the child", (folder / "begun").exists)
    # The second run leaves the file alone, so only the job's end makes a copy.
    (folder / "__pycache__/replay").mkdir(parents=True)
    pool.crash(job.where(0)["machine"])
    job.until("the restore", lambda: job.where(0)["epoch"] > 0, 90)
    cue.give()
    found = job.wait(), result.read_text(), sorted(it.name.rstrip("0123456789") for it in job.cwd.iterdir())
    holds = found == (0, "a\nb\n", [".holdfast-fenced-", "result"]) and "later jobs" not in job.stderr
    return holds, f"the code, the result and the files: {found}"


main(test)
