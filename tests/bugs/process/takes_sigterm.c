/* takes_sigterm HOW: a solver that steps until SIGTERM comes, or until there is a file called `gate`.
 *
 *   handler  has a handler
 *   wait     takes the signal by sigwait, on a second thread
 *   self     likewise, and has a child send it
 *   parent   has a handler, and has a command send the signal to its wrapper
 *   alarm    has a handler, and makes its wrapper's timer expire
 *   child    has a handler and a child, and blocks the signal until there is a file called `sent`
 */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile sig_atomic_t is_asked;
static sigset_t term;

static void handle(int number) { is_asked = number; }

static void *await_signal(void *unused) {
    int number;
    if (!sigwait(&term, &number)) is_asked = number;
    return unused;
}

int main(int argc, char **argv) {
    char how = argv[1][0];
    int level, ends[2], is_done = 0;
    pthread_t thread;
    sigemptyset(&term);
    sigaddset(&term, SIGTERM);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &level);
    signal(SIGTERM, handle);
    if (how == 'w' || how == 's' || how == 'c') sigprocmask(SIG_BLOCK, &term, NULL);
    if (how == 's' || how == 'p') {
        pid_t target = how == 's' ? getpid() : getppid();
        if (!fork()) kill(target, SIGTERM), _exit(0);
        wait(NULL);
    }
    if (how == 'a') kill(getppid(), SIGALRM);
    if (how == 'w' || how == 's') pthread_create(&thread, NULL, await_signal, NULL);
    if (how == 'c' && !pipe(ends) && !fork()) close(ends[1]), _exit(read(ends[0], &how, 1));
    fclose(fopen("ready", "w"));
    while (how == 'c' && access("sent", F_OK)) usleep(10000);
    if (how == 'c') sigprocmask(SIG_UNBLOCK, &term, NULL);
    while (!is_asked && !is_done) is_done = !access("gate", F_OK), usleep(10000);
    if (how == 'c') close(ends[1]), wait(NULL);
    puts(is_asked ? "stopped" : "complete");
    return MPI_Finalize();
}
