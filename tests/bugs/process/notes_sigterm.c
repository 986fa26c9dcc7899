/* notes_sigterm [child]: has a handler of SIGTERM that does nothing, and runs until there is a file called `gate`.
 * With `child` a shell appends to a file meanwhile. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static void handle(int number) {}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    signal(SIGTERM, handle);
    if (argc > 1 && !fork()) _exit(execlp("sh", "sh", "-c", "echo line >> out; until [ -e gate ]; do sleep 0.05; done", NULL));
    while (argc > 1 && access("out", F_OK)) usleep(10000);
    fclose(fopen("ready", "w"));
    while (access("gate", F_OK)) usleep(10000);
    wait(NULL);
    puts("complete");
    return MPI_Finalize();
}
