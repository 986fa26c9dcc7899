#!/usr/bin/env python3
# Bug E1.
# Needs idle cores, since one rank among ten agents must print a million lines in time.
"""A job ends without waiting for its launcher: since a replay differs, or since every copy of a rank is lost.

What another rank has printed must still come, to a slow reader and to a later `attach`.
"""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import Cue, model

BODY = r"""
    long id = 186;
    __asm__ volatile("syscall" : "+a"(id) : : "rcx", "r11");
    MPI_Bcast(&id, 1, MPI_LONG, 1, MPI_COMM_WORLD);
    if (!rank) getpid(), put("received", "yes"), prctl(PR_SET_NAME, "received"), await_end(argv[1]);
    for (int line = 0; !rank && line < 1000000; line++) printf("%d\n", line);
    fflush(stdout), prctl(PR_SET_NAME, "printed");
    MPI_Recv(&id, 1, MPI_LONG, !rank, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
"""


def have_printed(printer, cue):
    cue.give()
    wait_for("the lines", lambda: Path(f"/proc/{printer}/comm").read_text() == "printed\n", 90)


def replay_differs(cwd, program):
    os.mkfifo(pipe := f"{cwd}.stdout")
    reader, cue = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), Cue()
    job = Job(cwd, "-n", 2, "--checkpoint-every", "1h", program, cue.pid)
    job.until("the message", (cwd / "received").exists)
    have_printed(job.where(0)["pid"], cue)
    job.kill_rank(1)
    job.wait(5)
    os.set_blocking(reader, True)
    text = os.fdopen(reader).read()
    return job.wait(), text


def copies_are_lost(cwd, program, pool):
    job = Job(cwd, "-n", 10, "--checkpoint-every", "1s", "--wait-for-copies", "1s", program, (cue := Cue()).pid, pool=pool)
    job.until("the message", lambda: (cwd / "received").exists() and (cwd / "received").read_text())
    printer, number = job.where(0), job.until_event("accepted")["job"]
    sets = [{job.where(rank)["machine"], *job.until_event("saved", rank=rank)["holders"]} for rank in range(1, 10)]
    seats = wait_for("five seats", lambda: len(found := {it["name"] for it in pool.status()["machines"] if it["coordinator"]}) == 5 and found, 90)
    # The rank's `fclose` needs the launcher for longer than it takes the file to appear.
    job.until("the file is closed", lambda: Path(f"/proc/{printer['pid']}/comm").read_text() == "received\n")
    job.process.terminate()
    job.process.wait()
    have_printed(printer["pid"], cue)
    for name in min((it for it in sets if printer["machine"] not in it), key=lambda it: len(it & seats)):
        pool.crash(name)
    wait_for("the job's end", lambda: "every sound copy" in pool.ask("status", "--json").stdout, 120)
    reply = pool.ask("attach", number)
    return reply.returncode, reply.stdout


def test(folder):
    program, lines = model(folder, BODY, "#include <sys/prctl.h>"), "".join(f"{it}\n" for it in range(1000000))
    found = [replay_differs(fresh(folder, "local"), program), copies_are_lost(fresh(folder, "named"), program, Pool(folder, 10, 1))]
    return found == [(1, lines)] * 2, f"codes and counts of a million lines: {[(code, len(text.split())) for code, text in found]}"


main(test)
