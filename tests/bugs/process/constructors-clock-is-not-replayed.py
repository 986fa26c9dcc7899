#!/usr/bin/env -S python3 -B
# Bug I123.
"""The clocks and random bytes that a linked library's constructor reads must replay."""
from subprocess import run

from harness import HERE, build, main
from unrecorded import replays

LIBRARY = b"""#include <fcntl.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>
struct timespec began;
long others;
__attribute__((constructor)) static void begin(void) {
    clock_gettime(CLOCK_REALTIME, &began);
    if (read(open("/dev/urandom", O_RDONLY), &others, sizeof others) > 0) others ^= clock() ^ __rdtsc();
}
long seed(void) { return began.tv_nsec ^ others; }
"""
PROGRAM = r"""#include "steps.h"
long seed(void);
int main(void) { return MPI_Init(0, 0), printf("%ld\n", seed()), hold(), MPI_Finalize(); }
"""


def test(folder):
    run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "libseed.so"], input=LIBRARY, check=True)
    (folder / "model.c").write_text(PROGRAM)
    return replays(folder, build(folder, folder / "model.c", f"-I{HERE}", f"-L{folder}", f"-Wl,-rpath,{folder}", "-lseed"))


main(test)
