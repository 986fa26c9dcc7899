#!/usr/bin/env -S python3 -B
# Bug I102.
"""A rank that has one /dev/null as all three standard streams must be able to print after a restore."""
from harness import HERE, build, main
from unusual_calls import replayed

SOURCE = r"""#include <fcntl.h>
#include "steps.h"
int main(void) {
    MPI_Init(0, 0);
    int kept = dup(1), null = open("/dev/null", O_RDWR);
    for (int stream = 0; stream < 3; stream++) dup2(null, stream);
    MPI_Barrier(MPI_COMM_WORLD), dprintf(kept, "holding\n"), hold();
    int count = write(1, "x", 1);
    MPI_Allreduce(MPI_IN_PLACE, &count, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    dprintf(kept, "result %d\n", count);
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    return replayed(folder, build(folder, folder / "model.c", f"-I{HERE}"), "silenced", 1, checkpoints=True)


main(test)
