/* After hold(), binds a new thread to a core that it had before, as OMP_PROC_BIND does. If the file `hold` was there, a seccomp
   filter gives the answer of a machine that lacks that core. */
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include "steps.h"

static void *work(void *unused) { return unused; }

int main(int argc, char **argv) {
    int provided;
    cpu_set_t cores;
    pthread_attr_t bound;
    pthread_t thread;
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sched_setaffinity, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 24),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, sizeof cores, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    int moves = !access("hold", F_OK), rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sched_getaffinity(0, sizeof cores, &cores);
    pthread_attr_init(&bound), pthread_attr_setaffinity_np(&bound, sizeof cores, &cores);
    hold();
    if (moves && rank == 0) prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){6, rules});
    int has_run = !pthread_create(&thread, &bound, work, NULL) && !pthread_join(thread, NULL);
    MPI_Allreduce(MPI_IN_PLACE, &has_run, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    printf("result %d\n", has_run);
    MPI_Finalize();
}
