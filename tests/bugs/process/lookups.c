/* Prints what each of libc's lookups gives, and which of its own descriptors, children and signals the program finds afterwards. */
#define _GNU_SOURCE
#include <aliases.h>
#include <arpa/inet.h>
#include <errno.h>
#include <glob.h>
#include <grp.h>
#include <mpi.h>
#include <netdb.h>
#include <netinet/ether.h>
#include <pwd.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile int signals;
static void count(int signal) { signals += signal; }

static void list(char **texts) {
    while (*texts) printf(" %s", *texts++);
    puts("");
}

#define SHOW(type, call, ...) \
    do { \
        struct type *it = call; \
        printf(#call ": "); \
        if (it) __VA_ARGS__; else puts("none"); \
    } while (0)
#define USER(call) SHOW(passwd, call, printf("%s %d %d %s %s %s\n", it->pw_name, it->pw_uid, it->pw_gid, it->pw_gecos, it->pw_dir, it->pw_shell))
#define GROUP(call) SHOW(group, call, printf("%s %d", it->gr_name, it->gr_gid), list(it->gr_mem))
#define HOST(call) \
    SHOW(hostent, call, printf("%s %s", it->h_name, inet_ntop(it->h_addrtype, it->h_addr, (char[64]){0}, 64)), list(it->h_aliases))
#define SERVICE(call) SHOW(servent, call, printf("%s %d %s", it->s_name, it->s_port, it->s_proto), list(it->s_aliases))

static void users_and_groups(void) {
    struct passwd user, *found;
    gid_t ids[8];
    glob_t home;
    int room = 0;
    USER(getpwuid(0));
    USER(getpwnam("ocean"));
    USER(getpwuid(54321));
    printf("without room: %d\n", getpwuid_r(0, &user, (char[4]){0}, 4, &found));
    for (int round = 0; round < 2; round++, setpwent())
        for (int next = 0; next < 3; next++) USER(getpwent());
    GROUP(getgrgid(0));
    GROUP(getgrnam("crowd"));
    for (int next = 0; next < 4; next++) GROUP(getgrent());
    printf("%d", getgrouplist("ocean", 7, ids, &room));
    printf(" %d", getgrouplist("ocean", 7, ids, &room));
    printf(" %d %d\n", ids[0], ids[room - 1]);
    glob("~ocean", GLOB_TILDE | GLOB_NOCHECK, 0, &home), list(home.gl_pathv);
}

static void hosts(void) {
    struct in_addr address = {inet_addr("127.0.9.1")};
    struct addrinfo *all;
    char name[256], service[32];
    HOST(gethostbyname("buoy"));
    HOST(gethostbyname2("buoy6", AF_INET6));
    HOST(gethostbyaddr(&address, sizeof address, AF_INET));
    HOST(gethostbyname("unknown"));
    printf("h_errno %d\n", h_errno);
    for (int next = 0; next < 4; next++) HOST(gethostent());
    printf("%d\n", getaddrinfo("unknown", 0, 0, &all));
    printf("%d\n", getaddrinfo("buoy", "echo", &(struct addrinfo){.ai_flags = AI_CANONNAME}, &all));
    for (struct addrinfo *it = all; it; it = it->ai_next) {
        int code = getnameinfo(it->ai_addr, it->ai_addrlen, name, sizeof name, service, sizeof service, 0);
        printf("%d %d %s %d %s %s\n", it->ai_socktype, it->ai_protocol, it->ai_canonname ?: "-", code, name, service);
    }
    freeaddrinfo(all);
    printf("%lx\n", gethostid());
}

static void others(void) {
    struct ether_addr card;
    char *host, *user, *domain, name[256];
    SERVICE(getservbyname("echo", 0));
    SERVICE(getservbyport(htons(7), "udp"));
    SERVICE(getservent());
    SHOW(protoent, getprotobyname("tcp"), printf("%d", it->p_proto), list(it->p_aliases));
    SHOW(netent, getnetbyname("sea"), printf("%d %x", it->n_addrtype, it->n_net), list(it->n_aliases));
    SHOW(rpcent, getrpcbynumber(100003), printf("%s", it->r_name), list(it->r_aliases));
    SHOW(aliasent, getaliasbyname("crew"), printf("%zu %s\n", it->alias_members_len, it->alias_members[1]));
    printf("%d %d\n", innetgr("fleet", "buoy", 0, 0), innetgr("fleet", "other", "nobody", 0));
    for (setnetgrent("fleet"); getnetgrent(&host, &user, &domain);) printf("%s %s\n", host ?: "-", user ?: "-");
    endnetgrent();
    if (!ether_hostton("buoy", &card) && !ether_ntohost(name, &card)) printf("%s %s\n", ether_ntoa(&card), name);
}

int main(void) {
    MPI_Init(0, 0);
    int first_free = dup(0);
    close(first_free), signal(SIGCHLD, count);
    users_and_groups(), hosts(), others();
    endpwent(), endgrent(), endhostent(), endservent();
    printf("%d %d %d\n", dup(0) - first_free, waitpid(-1, 0, WNOHANG | __WALL), signals);
    if (fflush(stdout), !fork()) {
        USER(getpwnam("root"));
        fflush(stdout), _exit(0);
    }
    return wait(0), MPI_Finalize();
}
