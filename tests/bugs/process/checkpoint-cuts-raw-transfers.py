#!/usr/bin/env -S python3 -B
# Bug I70.
"""Transfers by raw system calls must be whole through checkpoints, a pause and a restore. A batch that is cut must stop the job."""
from pathlib import Path

from harness import Job, Pool, fresh, main
from short_models import model

BEFORE = r"""#include <pthread.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
enum { SIZE = 4 << 20, FIRST = 1000 };
static char much[SIZE];
static struct { long way, count; int ends[2]; pthread_t thread; char got[SIZE]; } all[9];
__attribute__((noipa)) static long call(long number, long a, void *b, long c, long d) {
    register long fourth __asm__("r10") = d, fifth __asm__("r8") = 0, sixth __asm__("r9") = 0;
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c), "r"(fourth), "r"(fifth), "r"(sixth) : "rcx", "r11", "memory");
    return number;
}
static void *transfer(void *given) {
    typeof(all + 0) it = given;
    struct iovec pieces[] = {{much, FIRST}, {much + FIRST, SIZE - FIRST}};
    struct { struct msghdr message; unsigned length; } batch[2] = {{{.msg_iov = pieces, .msg_iovlen = 2}}};
    switch (it->way) {
        case 'p': case 'w': it->count = call(SYS_write, it->ends[1], much, SIZE, 0); break;
        case 'v': it->count = call(SYS_writev, it->ends[1], pieces, 2, 0); break;
        case 'm': it->count = call(SYS_sendmsg, it->ends[1], batch, 0, 0); break;
        case 'l': it->count = syscall(SYS_sendto, it->ends[1], much, SIZE, 0, 0, 0); break;
        case 'b': it->count = call(SYS_sendmmsg, it->ends[1], batch, 2, 0); break;
        case 'r': write(it->ends[0], much, FIRST), it->count = call(SYS_recvfrom, it->ends[1], it->got, SIZE, MSG_WAITALL);
    }
    return close(it->ends[1]), NULL;
}
"""
BODY = r"""int count = strlen(argv[1]);
    signal(SIGPIPE, SIG_IGN);
    for (int at = 0; at < SIZE; at++) much[at] = at % 251;
    for (typeof(all + 0) it = all; it < all + count; it++) {
        (it->way = argv[1][it - all]) == 'p' ? pipe(it->ends) : socketpair(AF_UNIX, SOCK_STREAM, 0, it->ends);
        pthread_create(&it->thread, NULL, transfer, it);
    }
    for (int step = 0; access("end", F_OK); step++) usleep(20000), barrier(), step == 50 && puts("begun"), fflush(stdout);
    for (typeof(all + 0) it = all; it < all + count; it++) {
        it->way == 'r' ? write(it->ends[0], much + FIRST, SIZE - FIRST) : fread(it->got, 1, SIZE, fdopen(it->ends[0], "r"));
        pthread_join(it->thread, NULL);
        if (it->count != SIZE || memcmp(it->got, much, SIZE)) printf("%c is cut\n", (int)it->way);
    }"""


def test(folder):
    pool, program, found = Pool(folder, 3, 1), model(folder, BODY, BEFORE), []
    for ways in "pwvmlr", "p", "b":
        job = Job(fresh(folder, ways), "-n", 1, "--checkpoint-every", "200ms", program, ways, pool=pool)
        if ways == "p":
            job.until("two checkpoints", lambda job=job: len(job.events("saved")) > 1 and "begun" in job.stdout)
            job.kill_rank(0)
        elif ways == "b":
            job.until("a try", lambda job=job: "a socket" in job.stderr or job.process.poll() is not None)
        else:
            job.until("a try", lambda job=job: "a socket" in job.stderr)
            number, status = job.until_event("accepted")["job"], Path(f"/proc/{job.where(0)['pid']}/status")
            pool.ask("suspend", number).check_returncode()
            job.until("the pause", lambda status=status: "(stopped)" in status.read_text())
            pool.ask("resume", number).check_returncode()
        (job.cwd / "end").touch()
        found.append((job.wait(), job.stdout.replace("begun\n", ""), "after a part" in job.stderr))
    return found == [(0, "", False), (0, "", False), (1, "", True)], f"the codes, the output, and whether a stop was named: {found}"


main(test)
