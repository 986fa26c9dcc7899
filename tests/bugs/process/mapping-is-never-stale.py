#!/usr/bin/env -S python3 -B
# Bug M40.
"""A write to a file whose shared mapping is not refreshed stops the job before a stale byte is printed. Nothing else does."""
from harness import Job, build, fresh, main

RIGHT = {"many rank": "stopped", "thread rank": "stopped", "thread command": "stopped", "thread unmapped": "1", "thread opened": "1",
         "thread own": "2", "plain flag": "2"}


def test(folder):
    program, wrong = build(folder, "unfollowed_mapping.c", "-pthread"), []
    for case, right in RIGHT.items():
        cwd = fresh(folder, case.replace(" ", "-"))
        for name in ("table", "other", "hold"):
            (cwd / name).write_text("1")
        job = Job(cwd, "-n", 2, "--checkpoint-every", "600s", program, *case.split())
        job.until("it holds", lambda job=job: "holding" in job.stdout)
        if case in ("thread unmapped", "thread own"):
            job.kill_rank(0)
        (cwd / "hold").unlink()
        found = job.wait(), job.stdout.partition("seen ")[2].strip(), f"{cwd}/table has been written" in job.stderr
        if found != ((1, "", True) if right == "stopped" else (0, right, False)):
            wrong.append(f"{case}: {found} ({job.last_words()})")
    return not wrong, "; ".join(wrong) or "each job saw the write, or stopped and named the file"


main(test)
