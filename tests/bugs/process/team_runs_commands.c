/* An OpenMP team runs commands, by system and then by popen. In a replay its threads come in the other order. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int ask(const char *command) {
    int answer = 0;
    FILE *child = popen(command, "r");
    if (!child || fscanf(child, "%d", &answer) != 1) abort();
    pclose(child);
    return answer;
}

int main(int argc, char **argv) {
    int provided, sum = 0, is_replay = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    /* With this one beside them, the first thread's children run again too. */
    FILE *server = popen("yes", "r");
#pragma omp parallel for schedule(static) num_threads(2)
    for (int thread = 0; thread < 2; thread++)
        /* The child of a thread without MPI runs again. */
        if (thread == 1) is_replay = ask("test -e __pycache__/replay && echo 1 || echo 0");
    for (int way = 0; way < 2; way++) {
#pragma omp parallel for schedule(static) num_threads(2) reduction(+ : sum)
        for (int i = 0; i < 6; i++) {
            char command[20];
            if (i == (is_replay ? 3 : 0)) usleep(300000);
            snprintf(command, sizeof command, way ? "echo %d" : "exit %d", i);
            sum += way ? ask(command) : WEXITSTATUS(system(command));
        }
    }
    pclose(server);
    fclose(fopen("holding", "w"));
    while (access("hold", F_OK) == 0) usleep(20000);
    printf("%d\n", sum);
    MPI_Finalize();
}
