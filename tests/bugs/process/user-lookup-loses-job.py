#!/usr/bin/env -S python3 -B
# Bug I220.
"""A rank looks a user up through a module that keeps a socket and a cache, and its machine is lost.

The rank must be saved and restored, also if it has asked before it joined, or has nscd's cache open itself. A replay gets the first answers.
"""
import sys

from harness import HERE, Job, build, fresh, main
from name_services import lose_machine, pool_with_own_names

PROGRAM = r"""#include "steps.h"
#include <fcntl.h>
#include <pthread.h>
#include <pwd.h>
#include <string.h>
void *look_up(void *name) { return strcpy(name, getpwuid(5001)->pw_name); }
int main(void) {
    char first[32], second[32];
    pthread_t thread;
    look_up(first), MPI_Init(0, 0);
    pthread_create(&thread, 0, look_up, second), pthread_join(thread, 0);
    int cache = open("/var/cache/nscd/users", O_RDONLY);
    hold();
    printf("%s %s %zd\n", first, second, read(cache, (char[32]){0}, 32));
    return MPI_Finalize();
}
"""
LATE = """import ctypes, os, pwd
name, mpi = pwd.getpwuid(5001).pw_name, ctypes.CDLL("libmpich.so.12")
mpi.MPI_Init(None, None)
print("holding", flush=True)
while os.path.exists("hold"):
    mpi.usleep(20000)
print(name, name, 5)
mpi.MPI_Finalize()
"""
WRAPPER = "import subprocess, sys; subprocess.run(sys.argv[1:], check=True)"


def test(folder):
    (folder / "model.c").write_text(PROGRAM)
    program, wrong = build(folder, folder / "model.c", f"-I{HERE}", "-pthread"), []
    late = [sys.executable, "-c", WRAPPER, sys.executable, "-c", LATE]
    for name, every, words in ("restored", "300ms", [program]), ("replayed", "1h", [program]), ("late", "300ms", late):
        pool, cwd = pool_with_own_names(place := fresh(folder, name)), fresh(place, "run")
        (cwd / "hold").touch()
        job = Job(cwd, "-n", 1, "--checkpoint-every", every, *words, pool=pool, env={"HOLDFAST_SCRIPTS": "machine"})
        machine = lose_machine(pool, job, is_saved=every != "1h")
        if (job.wait(), job.stdout) != (0, f"holding\nuser{machine} user{machine} 5\n"):
            wrong.append(f"{name}: code {job.process.poll()}, {job.stdout!r}, {job.last_words()}")
        pool.close()
    return not wrong, "; ".join(wrong) or "each rank has outlived its machine, with its first answers"


main(test)
