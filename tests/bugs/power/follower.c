/* Makes the file calls of a plan, one a step. Each line has a rank, a letter, a name, and the rest. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static void put(const char *name, int flags, const char *text) {
    int file = open(name, O_WRONLY | flags, 0644);
    if (file >= 0) dprintf(file, "%s\n", text), close(file);
}

static void take(const char *name) {
    char text[64] = "";
    FILE *file;
    while (!(file = fopen(name, "r"))) usleep(5000);
    if (fscanf(file, "%63s", text) == 1) put("taken", O_CREAT | O_APPEND, text);
    fclose(file), unlink(name);
}

int main(int count, char **words) {
    char call, name[64], rest[256];
    int rank, whose;
    MPI_Init(&count, &words), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FILE *plan = fopen(words[1], "r");
    int log = open("log", O_WRONLY | O_APPEND);
    while (fscanf(plan, "%d %c %63s %255[^\n]", &whose, &call, name, rest) == 4) {
        switch (whose == rank ? call : 0) {
        case 'a': put(name, O_CREAT | O_APPEND, rest); break;
        case 'w': put(name, O_CREAT | O_TRUNC, rest); break;
        case 'x': put(name, O_CREAT | O_EXCL, rest); break;
        case 'p': put(name, 0, rest); break;
        case 'g': dprintf(log, "%s\n", rest); break;
        case 'u': unlink(name); break;
        case 'r': rename(name, rest); break;
        case 'l': (void)!link(name, rest); break;
        case 'd': rename(name, rest), mkdir(name, 0755); break;
        case 's': (void)!system(rest); break;
        case 'c': pclose(popen(rest, "r")); break;
        case 't': take(name); break;
        }
        usleep(atoi(words[2])), MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
