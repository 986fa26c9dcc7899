#!/usr/bin/env -S python3 -B
# Bug E1.
"""A rank writes and prints while its job has no launcher. The job then ends, by `cancel` or by a loss under `--protect none`.

Its writes must be made once, or kept beside a file that another program has written since, and its line must be shown.
"""
import time
from pathlib import Path

from harness import Job, Pool, fresh, main, wait_for
from short_models import Cue, model

BODY = r"""
    if (rank) pause();
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644), field = creat("field", 0644), taken = creat("taken", 0644);
    write(log, "early\n", 6), write(field, "0000", 4), fsync(field);
    getpid(), puts("opened"), fflush(stdout), await_end(argv[1]);
    write(log, "late\n", 5), pwrite(field, "11", 2, 1), ftruncate(field, 3), write(taken, "old\n", 4);
    puts("written"), fflush(stdout), prctl(PR_SET_NAME, "written"), pause();
"""
# A protected rank's output counts once a roll call has found its outcomes safe, of which nothing outside tells.
ROLL_CALLS = 3


def outcome(cwd, program, pool, protect, is_loss):
    cue = Cue()
    job = Job(cwd, "-n", 2, "--protect", protect, program, cue.pid, pool=pool)
    job.until("the files are open", lambda: "opened" in job.stdout)
    writer, other, number = job.where(0)["pid"], job.where(1)["machine"], job.until_event("accepted")["job"]
    job.process.kill()
    job.process.wait()
    cue.give()
    wait_for("the writes", lambda: "written" in Path(f"/proc/{writer}/comm").read_text())
    (cwd / "taken").write_text("another's\n")
    if is_loss:
        pool.crash(other)
        wait_for("the job's end", lambda: not Path(f"/proc/{writer}").exists(), 90)
    else:
        time.sleep(ROLL_CALLS)
        pool.ask("cancel", number)
    shown = "".join(pool.ask("attach", number).stdout for _ in range(2))
    return shown.count("written"), {it.name.removesuffix(f"-{number}"): it.read_text() for it in cwd.iterdir() if it.is_file()}


def test(folder):
    pool, program = Pool(folder, 3, 1), model(folder, BODY, "#include <sys/prctl.h>")
    right = 1, {"log": "early\nlate\n", "field": "011", "taken": "another's\n", "taken.last-writes-of-job": "old\n"}
    cases = [("log", False), ("none", False), ("none", True)]
    found = [outcome(fresh(folder, f"run{index}"), program, pool, *case) for index, case in enumerate(cases)]
    return found == [right] * 3, f"how often the line was shown, and the files: {found}"


main(test)
