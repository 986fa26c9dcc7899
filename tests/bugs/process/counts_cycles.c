/* Sends and prints the cycle counter, as read in many ways. Built with -DLIBRARY, it is a plug-in that reads it as it is loaded. */
#include <x86intrin.h>
typedef unsigned long long u64;

#ifdef LIBRARY
u64 at_load;
__attribute__((constructor)) static void load(void) { at_load = __rdtsc(); }
#else
#include <assert.h>
#include <dlfcn.h>
#include <errno.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

#define FUNCTION(name, body) unsigned name(long); __asm__(".text; .p2align 4; " #name ": .cfi_startproc; " body "; .cfi_endproc; .p2align 4")
FUNCTION(bare, "rdtsc; ret");
FUNCTION(between_calls, "push %rbx; call bare; rdtsc; mov %eax, %ebx; call bare; mov %ebx, %eax; pop %rbx; ret");
/* These skip the reading for 0, and then give 7. */
FUNCTION(before_label, "mov $7, %eax; test %edi, %edi; jz 1f; rdtsc; 1: add $0, %rax; ret");
FUNCTION(before_case, "mov $7, %eax; lea 3f(%rip), %rcx; movslq (%rcx,%rdi,4), %rdx; add %rcx, %rdx; jmp *%rdx;"
         "1: mov $0, %edx; rdtsc; 2: add $0, %rax; ret; .section .rodata; 3: .long 2b - 3b, 1b - 3b; .text");
/* Gives 1 + three times its argument, by way of the carry, the red zone and two scratch registers. */
FUNCTION(amid_work, "mov %rdi, -8(%rsp); mov %rdi, %r11; movq %rdi, %xmm1; stc; rdtsc; movq %xmm1, %rax; adc -8(%rsp), %rax; add %r11, %rax; ret");
FUNCTION(lookalike, "mov $0x310f, %eax; ret");
u64 without_tables(void);
__asm__(".text; without_tables: rdtsc; shl $32, %rdx; or %rdx, %rax; ret");

static void *spin(void *nothing) {
    for (u64 last = 0, now;; last = now, usleep(100)) assert((now = __rdtsc()) > last);
}

int main(int count, char **words) {
    int rank, status;
    unsigned core;
    u64 sum = __rdtsc(), last = sum;
    sigset_t all;
    MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, NULL);
    if (count > 2) pthread_create(&(pthread_t){0}, NULL, spin, NULL);
    for (int goes_on = 1; goes_on; usleep(5000)) {
        void *library = dlopen(words[1], RTLD_NOW);
        sum += *(u64 *)dlsym(library, "at_load") + bare(0) + between_calls(0) + before_label(1) + before_case(1) + without_tables();
        dlclose(library);
        errno = 0;
        u64 now = __rdtscp(&core);
        assert(now > last && !errno && before_label(0) == 7 && before_case(0) == 7 && amid_work(5) == 16 && lookalike(0) == 0x310f);
        last = now, sum += now + core, goes_on = rank || access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_UNSIGNED_LONG_LONG, MPI_SUM, MPI_COMM_WORLD);
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (rank == 0) printf("%llu\n", sum), fflush(stdout);
    }
    if (!fork()) _exit(!__rdtsc());
    assert(wait(&status) > 0 && status == 0);
    return MPI_Finalize();
}
#endif
