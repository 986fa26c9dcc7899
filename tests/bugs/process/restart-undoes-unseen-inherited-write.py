#!/usr/bin/env -S python3 -B
# Bug E201.
"""`restart` takes back what a command has written into a large inherited file by `io_submit`, or after passing it over a socket."""
import subprocess

from harness import HOLDFAST, Job, build, fresh, main, stop
from short_models import model

BODY = r"""dup2(open("large", O_RDWR), 7);
    while (access("go", F_OK)) usleep(20000), MPI_Iprobe(0, 0, MPI_COMM_WORLD, &argc, MPI_STATUS_IGNORE);
    system(argv[1]);
"""
TOOL = r"""#include <linux/aio_abi.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argc, char **argv) {
    if (*argv[1] == 'a') {
        aio_context_t context = 0;
        struct iocb one = {.aio_fildes = 7, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_buf = (long)"x", .aio_nbytes = 1}, *all = &one;
        struct io_event event;
        /* A kernel may have no such calls. */
        if (syscall(SYS_io_setup, 1, &context)) return write(7, "x", 1) != 1;
        return syscall(SYS_io_submit, context, 1, &all) != 1 || syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1;
    }
    struct { struct cmsghdr head; int number; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, 7};
    int pair[2];
    struct iovec byte = {&argc, 1};
    struct msghdr message = {.msg_iov = &byte, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair), sendmsg(pair[0], &message, 0), recvmsg(pair[1], &message, 0);
    return control.number == 7 || write(control.number, "x", 1) != 1;
}
"""


def attempt(folder, program, tool, way):
    cwd, archive = fresh(folder, way), folder / f"sets-{way}"
    (large := cwd / "large").write_bytes(b"." * (17 << 20))
    # The second run changes nothing, so the file stays as the restart has left it.
    command = f"test -e again && exit; {tool} {way} && touch written; sleep 60"
    job = Job(cwd, "-n", 1, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", program, command)
    job.until_event("archived")
    (cwd / "go").touch()
    job.until("the command has written", (cwd / "written").exists)
    stop(job.process)
    (cwd / "again").touch()
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                           timeout=90, check=False)
    changed = large.read_bytes().count(b"x")
    return f"{way}: code {again.returncode}, {changed} bytes are changed: {again.stderr[-300:]!r}. " if again.returncode or changed else ""


def test(folder):
    (source := folder / "tool.c").write_text(TOOL)
    program, tool = model(folder, BODY), build(folder, source)
    wrong = "".join(attempt(folder, program, tool, way) for way in ("asynchronous", "socket"))
    return not wrong, wrong or "both writes are undone"


main(test)
