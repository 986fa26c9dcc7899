/* Exits with 0 if the calls that the argument names give what they do without Holdfast. */
#include <dlfcn.h>
#include <mpi.h>
#include <netinet/in.h>
#include <setjmp.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int call(const char *library, const char *name) { return ((int (*)(void))dlsym(dlopen(library, RTLD_NOW), name))(); }

static int is_reset_seen(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), out = socket(AF_INET, SOCK_STREAM, 0), count;
    bind(listener, (void *)&address, size), listen(listener, 1), getsockname(listener, (void *)&address, &size);
    connect(out, (void *)&address, size);
    int in = accept(listener, NULL, NULL);
    send(out, "half", 4, 0), setsockopt(out, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)), close(out);
    while ((count = recvfrom(in, (char[8]){0}, 8, MSG_WAITALL, NULL, NULL)) > 0) {}
    return count < 0;
}

static int holds(const char *way) {
    char *core = realpath("libcore.so", NULL), *user = realpath("user.so", NULL);
    jmp_buf failed;
    if (!strcmp(way, "needed")) return call("./libcore.so", "count"), !chdir("case") && call(user, "use") == 2;
    if (!strcmp(way, "alias")) {
        void *first = dlopen(core, RTLD_NOW);
        dlclose(dlopen("./libcore.so", RTLD_NOW)), dlclose(first);
        return !chdir("case") && dlopen(core, RTLD_NOW) && call("./libcore.so", "count") == 42;
    }
    if (!strcmp(way, "reset")) return is_reset_seen();
    if (!setjmp(failed)) dlopen("libnone.so", RTLD_NOW), longjmp(failed, 1);
    return dlerror() != NULL;
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    int is_right = holds(words[1]);
    return MPI_Finalize(), !is_right;
}
