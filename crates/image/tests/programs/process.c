#include "check.h"
#include <asm/prctl.h>
#include <fenv.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>

static __thread int local = 1;
static char signal_stack[1 << 16];
static volatile int handled_on_signal_stack;

static void handle(int signal) {
    char here;
    handled_on_signal_stack += signal_stack < &here && &here < signal_stack + sizeof signal_stack;
}

static void show(const char *path) {
    char text[4096] = "";
    int file = open(path, O_RDONLY);
    CHECK(read(file, text, sizeof text - 1) > 0);
    close(file);
    puts(text);
}

int main(void) {
    sigaltstack(&(stack_t){.ss_sp = signal_stack, .ss_size = sizeof signal_stack}, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle, .sa_flags = SA_ONSTACK}, NULL);
    signal(SIGHUP, SIG_IGN);
    sigset_t blocked;
    sigemptyset(&blocked);
    sigaddset(&blocked, SIGUSR2);
    sigprocmask(SIG_BLOCK, &blocked, NULL);
    setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value = {1000}}, NULL);
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = 777;
    CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0 && chdir("work") == 0);
    struct rlimit locked;
    getrlimit(RLIMIT_MEMLOCK, &locked);
    locked.rlim_cur = 0;
    CHECK(setrlimit(RLIMIT_MEMLOCK, &locked) == 0);
    prctl(PR_SET_CHILD_SUBREAPER, 1L);
    prctl(PR_SET_THP_DISABLE, 1L, 0L, 0L, 0L);
    CHECK(syscall(SYS_arch_prctl, ARCH_SET_GS, signal_stack) == 0);
    umask(027);
    prctl(PR_SET_NAME, "renamed");
    fesetround(FE_UPWARD);
    volatile double one = 1, third = one / 3;
    volatile long double long_one = 1;

    for (int round = 0; round < 3; round++) {
        local *= 5;
        errno = EDOM;
        kill(getpid(), SIGUSR2);
        checkpoint();
        CHECK(errno == EDOM && fetestexcept(FE_INEXACT) && one / 3 == third);
        raise(SIGUSR1);
        raise(SIGHUP);
        sigprocmask(SIG_BLOCK, NULL, &blocked);
        CHECK(sigismember(&blocked, SIGUSR2) && !sigismember(&blocked, SIGTERM));
        CHECK(sigtimedwait(&blocked, NULL, &(struct timespec){0}) == SIGUSR2);
        char *base;
        CHECK(syscall(SYS_arch_prctl, ARCH_GET_GS, &base) == 0 && base == signal_stack);
        int policy;
        clockid_t own;
        CHECK(pthread_getschedparam(pthread_self(), &policy, &(struct sched_param){0}) == 0);
        CHECK(pthread_getcpuclockid(pthread_self(), &own) == 0 && clock_gettime(own, &(struct timespec){0}) == 0);
        struct itimerval timer;
        CHECK(getitimer(ITIMER_VIRTUAL, &timer) == 0 && timer.it_value.tv_sec > 900);
        struct timespec now;
        CHECK(clock_gettime(CLOCK_REALTIME, &now) == 0 && labs(now.tv_sec - time(NULL)) < 100);
        int is_subreaper = 0;
        CHECK(prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper) == 0 && is_subreaper);
        CHECK(prctl(PR_GET_THP_DISABLE, 0L, 0L, 0L, 0L) == 1);
        CHECK(getrlimit(RLIMIT_MEMLOCK, &locked) == 0 && locked.rlim_cur == 0);
        getrlimit(RLIMIT_NOFILE, &limit);
        char folder[4096];
        printf("%d %d %lu %o ", local, handled_on_signal_stack, limit.rlim_cur, umask(027));
        printf("%s %a %La\n", getcwd(folder, sizeof folder), one / 3, long_one / 7);
        show("/proc/self/comm");
        show("/proc/self/cmdline");
        CHECK(WEXITSTATUS(system("exit 3")) == 3);
    }
}
