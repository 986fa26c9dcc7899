#!/usr/bin/env -S python3 -B
# Bug A201.
"""A launcher is killed with its local pool, amid a child that then overwrites one old file and removes another.
No undo log could have that, so `restart` must find both as they were. With "left" its rank has exited, so the child may go on,
and `restart` must then refuse."""
import subprocess
import sys

from harness import HOLDFAST, Job, fresh, main, wait_for
from short_models import Cue, model, running

BODY = r"""
    for (int waits = 1; waits; usleep(20000)) waits = access("../start", F_OK), MPI_Bcast(&waits, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (!access("../restarted", F_OK)) return MPI_Finalize();
    if (!rank && !fork()) {
        close(1), close(2), prctl(PR_SET_NAME, "orphan"), await_end(argv[1]);
        write(creat("old", 0644), "new", 3), unlink("other"), _exit(0);
    }
    if (argc < 3) wait(NULL);
    MPI_Finalize();
    if (rank) await("../restarted");
    return 0;
"""


def test(folder):
    program, cwd, cue = model(folder, BODY, "#include <sys/prctl.h>"), fresh(folder, "run"), Cue()
    for name in "old", "other":
        (cwd / name).write_text("precious")
    options = "--checkpoint-every", "300ms", "--archive", folder / "archive", "--archive-every", "600s"
    job = Job(cwd, "-n", 2, *options, program, cue.pid, *sys.argv[1:])
    job.until_event("archived")
    (folder / "start").touch()
    job.until("the child", lambda: running(program, "orphan"))
    rank, is_left = job.where(0)["pid"], "left" in sys.argv
    job.until("the rank's exit", lambda: not is_left or rank not in running(program))
    job.process.kill(), job.process.wait()
    wait_for("the ranks' end", lambda: not {it["pid"] for it in job.events("started")} & running(program))
    cue.give()
    wait_for("the child's end", lambda: not running(program, "orphan"))
    (folder / "restarted").touch()
    again = subprocess.run([HOLDFAST, "restart", folder / "archive"], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    if is_left:
        return again.returncode == 1 and b"left running" in again.stderr, f"code {again.returncode}: {again.stderr[-300:]}"
    found = again.returncode, {it.name: it.read_text() for it in cwd.glob("o*")}
    return found == (0, {"old": "precious", "other": "precious"}), f"the code and the files: {found}"


main(test)
