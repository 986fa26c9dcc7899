#!/usr/bin/env -S python3 -B
# Bug A107.
"""A reboot of the launcher's computer takes a closed scratch file from /dev/shm. `attach` and `restart` must name it, and need --force."""
import powercut as pc

SOURCE = r'''
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static void add(const char *name) { FILE *file = fopen(name, "a"); fputs("40\n", file), fclose(file); }
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    add("/dev/shm/scratch"), add("/dev/shm/removed"), unlink("/dev/shm/removed"), add(argv[1]);
    while (!access(argv[1], F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
'''


def test(lab):
    (lab.folder / "model.c").write_text(SOURCE)
    program, saw = lab.compile(str(lab.folder / "model.c")), []
    lab.start_pool(3, disks=False)
    for number, (verb, *options) in enumerate([["attach"], ["restart", "--tmp=rank"]], 1):
        archive = lab.folder / f"archive{number}"
        lab.run("-n", 1, *options, "--checkpoint-every=500ms", "--archive", archive, "--archive-every=500ms", program, verb)
        pc.wait_for("the files", (lab.job / verb).exists, 60)
        lab.wait_event("archived", count=len(lab.events("archived")) + 2)
        if verb == "restart":
            lab.ask("cancel", number)
        lab.cut(lab.desk), lab.boot(lab.desk)
        target = archive if verb == "restart" else number
        refused = lab.launch(verb, target)
        saw.append(refused.wait(40) not in (None, 0) and "/scratch is gone." in refused.stderr())
        if not saw[-1]:
            return False, f"{verb} has not refused: {refused.stderr()!r}"
        (lab.job / verb).unlink()
        saw.append(lab.launch(verb, "--force", target).wait(90) == 0)
    return all(saw), f"refused, and gone on with --force: {saw}"


pc.main(test)
