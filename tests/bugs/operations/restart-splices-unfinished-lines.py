#!/usr/bin/env python3
# Bug Z11.
"""Every rank has printed a label, and not yet its value, when the job is cancelled or aborts. The old stdout and the restart's
together must have one run's lines."""
from desk import PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    printf("rank %d has ", rank), fflush(stdout);
    await("go");
    if (rank == 1 && !access("abort", F_OK)) MPI_Abort(MPI_COMM_WORLD, 3);
    MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) usleep(100000);
    printf("%d\n", rank);
}
'''


def scenario(desk):
    pool, model = desk.found(), desk.build("model", SOURCE)
    for how in "cancel", "abort":
        (work := desk.work / how).mkdir()
        archive = desk.root / how
        old = desk.start("run", pool, "-n", 3, "--checkpoint-every", "1s", "--archive", archive, model, cwd=work)
        old.until("a set and a label", lambda old=old: old.events("archived") and old.text(), 120)
        (work / how).touch()
        if how == "cancel":
            old.stop()
        (work / "go").touch()
        if old.wait(120) in (0, None):
            raise Missed(f"code {old.code()}: {old.said()}")
        (work / how).unlink()
        new = desk.start("restart", pool, archive, cwd=work)
        if new.wait(120) != 0 or sorted((old.text() + new.text()).splitlines()) != [f"rank {it} has {it}" for it in range(3)]:
            return False, f"{how}: {old.text()!r} and then {new.text()!r}, with code {new.code()}: {new.said()}"
    return True, "the lines are whole"


main(scenario)
