#!/usr/bin/env -S python3 -B
# Bug E1.
"""A loss ends an unprotected job that has no launcher. The machine with its last output is destroyed, and then those with the first copies.

`attach` must deliver that output once, and not call it missing. Nothing may stay on a disk then.
"""
import shutil
from pathlib import Path

from harness import Job, Pool, fresh, main, wait_for
from short_models import Cue, model

BODY = r"""
    if (rank) pause();
    int file = creat("result", 0644);
    getpid(), puts("opened"), fflush(stdout), await_end(argv[1]);
    write(file, "late\n", 5), puts("written"), fflush(stdout), prctl(PR_SET_NAME, "written"), pause();
"""


def test(folder):
    pool, program, cue = Pool(folder, 8, 1), model(folder, BODY, "#include <sys/prctl.h>"), Cue()
    job = Job(fresh(folder, "run"), "-n", 2, "--protect", "none", program, cue.pid, pool=pool)
    job.until("the file is open", lambda: "opened\n" in job.stdout)
    writer, other, number = job.where(0), job.where(1)["machine"], job.until_event("accepted")["job"]
    job.process.kill()
    job.process.wait()
    cue.give()
    wait_for("the writes", lambda: "written" in Path(f"/proc/{writer['pid']}/comm").read_text())

    def keepers():
        return {path.parent.parent.name for path in pool.folder.glob("*/last-output/[0-9]*[0-9]")}

    def is_mended():
        machines, alive = pool.status().get("machines", []), {name for name, agent in pool.agents.items() if agent.poll() is None}
        return {it["name"] for it in machines} == alive and sum(it["coordinator"] for it in machines) >= min(5, len(alive))

    def destroy(names):
        for name in names:
            pool.crash(name)
            shutil.rmtree(pool.folder / name)
        wait_for("the pool to go on", is_mended, 90)
        wait_for("three machines to have the output", lambda: len(keepers()) >= 3)

    wait_for("all seats", is_mended)
    destroy([other])
    first = keepers() - {writer["machine"]}
    destroy([writer["machine"]])
    destroy(first)
    replies = [pool.ask("attach", number) for _ in range(2)]
    found = "".join(it.stdout for it in replies), (job.cwd / "result").read_text()
    wait_for("the disks to be empty", lambda: not keepers())
    is_named = any(writer["machine"] in line for line in replies[0].stderr.splitlines() if "may be missing" in line)
    return found == ("written\n", "late\n") and not is_named, f"attach has shown, and the file has, {found}; it said {replies[0].stderr!r}"


main(test)
