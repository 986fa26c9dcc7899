#!/usr/bin/env -S python3 -B
# Bug E1.
"""A loss ends an unprotected job that has no launcher, and the machine that keeps its last output then leaves the pool. The others lose their copies.

`attach` must name that machine, and deliver the output once it is back. Nothing may stay on a disk then, nor after an abort.
"""
import shutil
from pathlib import Path

from harness import Job, Pool, fresh, main, wait_for
from short_models import Cue, model

BODY = r"""
    if (argc == 1) for (int line = 0;; line++) rank || line < 1000 ? printf("%d\n", line) : MPI_Abort(MPI_COMM_WORLD, 3);
    if (rank) pause();
    int file = creat("result", 0644);
    getpid(), puts("opened"), fflush(stdout), await_end(argv[1]);
    write(file, "late\n", 5), puts("written"), fflush(stdout), prctl(PR_SET_NAME, "written"), pause();
"""


def test(folder):
    pool, program, cue = Pool(folder, 5, 1), model(folder, BODY, "#include <sys/prctl.h>"), Cue()
    job = Job(fresh(folder, "run"), "-n", 2, "--protect", "none", program, cue.pid, pool=pool)
    job.until("the file is open", lambda: "opened\n" in job.stdout)
    writer, other, number = job.where(0), job.where(1)["machine"], job.until_event("accepted")["job"]
    job.process.kill()
    job.process.wait()
    cue.give()
    wait_for("the writes", lambda: "written" in Path(f"/proc/{writer['pid']}/comm").read_text())
    pool.crash(other)
    wait_for("the job's end", lambda: not Path(f"/proc/{writer['pid']}").exists(), 90)
    keeper = writer["machine"]
    pool.agents[keeper].terminate()
    pool.agents[keeper].wait(90)

    def is_member():
        return keeper in [it["name"] for it in pool.status().get("machines", [{"name": keeper}])]

    wait_for("the machine to be gone", lambda: not is_member(), 90)
    rest = set(pool.agents) - {keeper, other}
    for name in rest:
        pool.crash(name)
    for name in rest:
        shutil.rmtree(pool.folder / name / "last-output", ignore_errors=True)
        pool.start(name)
    wait_for("the others to be back", lambda: (status := pool.status()).get("majority") and {it["name"] for it in status["machines"]} == rest, 90)
    without = pool.ask("attach", number)
    if keeper not in without.stderr:
        return False, f"the missing output was not named: {without.stderr!r}"
    pool.start(keeper)
    wait_for("the machine to be back", lambda: pool.status() and is_member(), 90)
    found = "".join(pool.ask("attach", number).stdout for _ in range(2)), (job.cwd / "result").read_text()
    if found != ("written\n", "late\n"):
        return False, f"attach has shown, and the file has, {found}"
    code = Job(fresh(folder, "abort"), "-n", 2, program, pool=pool).wait()
    wait_for("the disks to be empty", lambda: not list(pool.folder.glob("*/last-output/*")))
    return code == 3, f"all was delivered once, and the next job ended with {code}"


main(test)
