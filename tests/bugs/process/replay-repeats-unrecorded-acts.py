#!/usr/bin/env -S python3 -B
# Bug I190.
"""A replay must not send or append for a second time where no record stands in for that. Undisturbed, each must work."""
import socket
import time

from harness import HERE, Job, build, fresh, main

SOURCE = r"""#include <arpa/inet.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include "steps.h"
#define IS(name) !strcmp(words[1], name)
static long raw(long number, long a, long b, long c) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(a), "S"(b), "d"(c) : "rcx", "r11", "memory");
    return number;
}
static void append(void) {
    raw(SYS_write, raw(SYS_open, (long)"log", O_WRONLY | O_APPEND, 0), (long)"x", 1), raw(SYS_exit_group, 0, 0, 0);
}
int main(int count, char **words) {
    struct sockaddr_in to = {AF_INET, htons(atoi(words[2])), {htonl(INADDR_LOOPBACK)}};
    int ends[2];
    MPI_Init(0, 0);
    FILE *child = IS("beside") ? popen("exec yes", "r") : NULL;
    if (IS("child")) {
        char command[99];
        sprintf(command, "exec bash -c 'echo > /dev/udp/127.0.0.1/%s; exec yes'", words[2]);
        fgetc(child = popen(command, "r"));
    } else if (IS("fork") || IS("orphan") || IS("daemon") || IS("beside")) {
        if (pipe(ends)) return 2;
        if (IS("daemon") ? !fork() : !raw(SYS_fork, 0, 0, 0)) {
            if (IS("orphan") && raw(SYS_fork, 0, 0, 0)) raw(SYS_exit_group, 0, 0, 0);
            if (IS("daemon") && daemon(1, 1)) _exit(2);
            raw(SYS_poll, 0, 0, 100), append();
        }
        raw(SYS_close, ends[1], 0, 0), raw(SYS_read, ends[0], (long)&count, 1);
    } else {
        int own = socket(AF_INET, IS("stream") ? SOCK_STREAM : SOCK_DGRAM, 0);
        if (IS("sendto")) sendto(own, "x", 1, 0, (void *)&to, sizeof to);
        else if (connect(own, (void *)&to, sizeof to)) return 2;
        else if (IS("send")) send(own, "x", 1, 0);
        else if (!IS("silent") && write(own, "x", 1) != 1) return 2;
    }
    hold();
    if (child) pclose(child);
    return MPI_Finalize();
}
"""


def count(peer):
    peer.setblocking(False)
    heard = b""
    while True:
        try:
            heard += (peer.accept()[0] if peer.type == socket.SOCK_STREAM else peer).recv(1)
        except BlockingIOError:
            return len(heard)


def outcome(cwd, program, way, is_killed):
    """The code, and how often the act was done."""
    (cwd / "hold").touch(), (cwd / "log").touch()
    # A file that is no older than the launch counts as changed.
    time.sleep(0.1)
    with socket.socket(type=socket.SOCK_STREAM if way == "stream" else socket.SOCK_DGRAM) as peer:
        peer.bind(("127.0.0.1", 0))
        if way == "stream":
            peer.listen()
        job = Job(cwd, "-n", 1, "--checkpoint-every", "1h", program, way, peer.getsockname()[1])
        job.until("it holds", lambda: "holding" in job.stdout)
        if is_killed:
            job.kill_rank(0)
        (cwd / "hold").unlink()
        code = job.wait()
        return "stopped" if code == 1 and "replay" in job.last_words() else code, count(peer) + len((cwd / "log").read_text())


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, wrong = build(folder, folder / "model.c", f"-I{HERE}"), []
    for way in ("sendto", "send", "write", "stream", "silent", "fork", "orphan", "daemon", "beside", "child"):
        for is_killed in (False, True):
            found = outcome(fresh(folder, f"{way}-{is_killed}"), program, way, is_killed)
            if found not in ([(0, 0)] if way == "silent" else [(0, 1), ("stopped" if is_killed else 0, 1)]):
                wrong.append(f"{way}{', killed' * is_killed}: {found}")
    return not wrong, "; ".join(wrong) or "each was done once"


main(test)
