#!/usr/bin/env python3
# Bug E146.
"""`--auto-restart` must not glue together the lines that ranks had not finished."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

BODY = r"""
    for (int is[2] = {0}, bar = 0; !is[1];) {
        long id = 186, sum;
        printf("rank %d ...", rank), fflush(stdout), usleep(10000);
        if (!rank) is[0] = !access("odd", F_OK), is[1] = !access("end", F_OK);
        MPI_Bcast(is, 2, MPI_INT, 0, MPI_COMM_WORLD);
        // A socket bars checkpoints, so a replay must send another thread id.
        if (is[0] && !bar) bar = socket(AF_UNIX, SOCK_STREAM, 0);
        if (is[0]) __asm__ volatile("syscall" : "+a"(id) : : "rcx", "r11");
        MPI_Allreduce(&id, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        puts(is[0] ? " odd" : " done");
    }
"""


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, BODY, "#include <sys/socket.h>")
    job = Job(cwd, "-n", 3, "--checkpoint-every", "1s", "--archive", folder / "sets", "--auto-restart", program)
    job.until("a set", lambda: job.events("archived"), 120)
    (cwd / "odd").touch()
    job.until("a step that cannot be repeated", lambda: job.stdout.count("odd") > 6, 120)
    (cwd / "odd").unlink()
    os.kill(job.where(1)["pid"], signal.SIGKILL)
    job.until("the restart", lambda: "restarting from" in job.stderr, 120)
    glued = [line for line in job.stdout.splitlines() if line.count("rank") > 1]
    return not glued, f"the glued lines are {glued}"


main(test)
