#!/usr/bin/env -S python3 -B
# Bug I165.
"""What a library's constructor and its thread append is there once, if the program loads MPI only later and is lost before that.

So it is under a script. If the program does not even name `MPI_Init`, it is known too late, and must stop before it appends again.
"""
from subprocess import run

import other_glibc
from harness import Job, fresh, main
from short_models import script

LIBRARY = rb"""#include <pthread.h>
#include <stdio.h>
static void *note(void *line) { FILE *file = fopen("history", "a"); return fputs(line, file), fclose(file), NULL; }
__attribute__((constructor)) static void begin(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, note, "thread\n"), pthread_join(thread, NULL), note("begun\n");
}
"""
PROGRAM = rb"""#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    puts("loaded"), fflush(stdout);
    while (!access("hold", F_OK)) usleep(20000);
    void *mpi = dlopen("libmpich.so.12", RTLD_NOW);
    ((int (*)(void *, void *))dlsym(mpi, "MPI_Init"))(NULL, NULL);
    return ((int (*)(void))dlsym(mpi, "MPI_Finalize"))();
}
"""


def test(folder):
    found = []
    for name, flags in ("own", []), ("old", other_glibc.before_2_30()):
        library, program, cwd = folder / f"lib{name}.so", folder / f"{name}-model", fresh(folder, name)
        run(["cc", "-shared", "-fPIC", "-pthread", "-xc", "-", *flags, "-o", library], input=LIBRARY, check=True)
        run(["cc", "-xc", "-", "-xnone", "-Wl,--no-as-needed", library, "-ldl", *flags, "-o", program], input=PROGRAM, check=True)
        (cwd / "hold").touch()
        job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "1h", program)
        job.until("it is loaded", lambda it=job: "loaded" in it.stdout)
        job.kill_rank(0)
        (cwd / "hold").unlink()
        found.append((job.wait(), (cwd / "history").read_text()))
    hidden = PROGRAM.replace(b'"MPI_Init"', b'getenv("FIRST")').replace(b"<stdio.h>", b"<stdio.h>\n#include <stdlib.h>")
    run(["cc", "-xc", "-", "-xnone", "-Wl,--no-as-needed", folder / "libown.so", "-o", folder / "hidden"], input=hidden, check=True)
    for name in "own-model", "old-model", "hidden":
        job = Job(cwd := fresh(folder, f"script-{name}"), "-n", 1, script(cwd, f"FIRST=MPI_Init ../{name}"))
        found.append((job.wait(), (cwd / "history").read_text()))
    return found == [(code, "thread\nbegun\n") for code in (0, 0, 0, 0, 1)], f"the codes and the logs: {found}"


main(test)
