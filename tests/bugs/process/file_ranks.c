/* Follows a plan of file_plans.py, and prints each step's answer. Its arguments are the plan and the program of file_caller.c. */
#include "file_calls.h"
#include <mpi.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/wait.h>

static char *caller, heard[2 * LINE], command[3 * LINE];
static pid_t server;
static int requests[2], replies[2];

static char *hear(int from) {
    return heard[read(from, heard, sizeof heard - 1)] = 0, heard;
}

static void *on_thread(void *call) { return answer(call); }

static char *by_thread(char *call) {
    pthread_t thread;
    void *result;
    return pthread_create(&thread, NULL, on_thread, call), pthread_join(thread, &result), result;
}

static char *by_fork(char *call) {
    int ends[2];
    if (pipe(ends)) abort();
    pid_t child = fork();
    if (!child) _exit(dprintf(ends[1], "%s", answer(call)) < 0);
    return close(ends[1]), hear(ends[0]), close(ends[0]), waitpid(child, NULL, 0), heard;
}

static char *by_popen(void) {
    FILE *child = popen(command, "r");
    return hear(fileno(child)), pclose(child), heard;
}

static char *by_server(char *call) {
    if (!server) {
        posix_spawn_file_actions_t actions;
        if (pipe2(requests, O_CLOEXEC) || pipe2(replies, O_CLOEXEC) || posix_spawn_file_actions_init(&actions)) abort();
        posix_spawn_file_actions_adddup2(&actions, requests[0], 0), posix_spawn_file_actions_adddup2(&actions, replies[1], 1);
        if (posix_spawn(&server, caller, &actions, NULL, (char *[]){caller, root, NULL}, environ)) abort();
        close(requests[0]), close(replies[1]);
    }
    return dprintf(requests[1], "%s\n", call), hear(replies[0]);
}

static void end_server(void) {
    if (server) close(requests[1]), close(replies[0]), waitpid(server, NULL, 0), server = 0;
}

static char *act(int step, const char *verb, char *call) {
    sprintf(command, "echo %d \"$(%s %s '%s')\"", step, caller, root, call);
    ON("rank", answer(call));
    ON("thread", by_thread(call));
    ON("fork", by_fork(call));
    ON("server", by_server(call));
    ON("popen", (sprintf(command, "exec %s %s '%s'", caller, root, call), by_popen()));
    ON("system", system(command) ? "failed\n" : NULL);
    ON("print", "\n");
    ON("clock", (MPI_Wtime(), NULL));
    ON("sleep", (usleep(500000), NULL));
    ON("wait", (end_server(), NULL));
    ON("send", (MPI_Send(NULL, 0, MPI_INT, atoi(call), 0, MPI_COMM_WORLD), NULL));
    ON("receive", (MPI_Recv(NULL, 0, MPI_INT, atoi(call), 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), NULL));
    abort();
}

int main(int count, char **words) {
    static char plan[1 << 16];
    char actor[16], call[LINE];
    int rank, step, whose, level;
    MPI_Init_thread(&count, &words, MPI_THREAD_FUNNELED, &level), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int file = open(words[1], O_RDONLY);
    if (closing(file, read(file, plan, sizeof plan - 1)) < 0 || !getcwd(root, sizeof root)) abort();
    caller = words[2], poll_micros = 5000;
    for (char *line = strtok(plan, "\n"); line; line = strtok(NULL, "\n")) {
        if (sscanf(line, "%d %d %15s %[^\n]", &step, &whose, actor, call) < 3 || whose != rank) continue;
        char *result = act(step, actor, call);
        if (result) dprintf(1, "%d %s", step, result);
    }
    return end_server(), MPI_Finalize();
}
