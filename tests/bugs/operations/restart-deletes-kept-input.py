#!/usr/bin/env python3
# Bug A5.
"""A job takes its inputs from a mailbox: it reads and removes `forcing`, and another program then delivers the next under
that name. `restart` must give the name the contents that it had at the set, or refuse, and must lose no input.

The trigger: further deliveries after the set. --control leaves them out.
"""
import signal

from desk import CONTROL, PRELUDE, Missed, main, note

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    char name[32];
    await("begin");
    for (int day = 1, more = 1; more; MPI_Bcast(&more, 1, MPI_INT, 0, MPI_COMM_WORLD), MPI_Barrier(MPI_COMM_WORLD)) {
        if (rank) continue;
        if (!access("forcing", F_OK)) sprintf(name, "day%d", day++), put(name, get("forcing")), unlink("forcing"), say(name);
        usleep(20000), more = access("end", F_OK);
    }
}
'''


def scenario(desk):
    def deliver(value):
        (desk.root / f"input{value}").rename(desk.work / "forcing")

    archive, values = desk.root / "archive", [111111] if CONTROL else [111111, 222222, 333333]
    for value in values:
        (desk.root / f"input{value}").write_text(f"{value}\n")
    deliver(values[0])
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE))
    job.until_archived()
    (desk.work / "begin").touch()
    job.until_printed("day1")
    for day, value in enumerate(values[1:], 2):
        deliver(value)
        job.until_printed(f"day{day}")
    job.stop(signal.SIGTERM)
    (desk.work / "end").touch()
    again = desk.start("restart", archive)
    if again.wait(90) is None:
        raise Missed(f"the restart does not end: {again.said()}")
    note(again.said(9))
    everything = b"".join(it.read_bytes() for it in desk.work.rglob("*") if it.is_file())
    lost = [value for value in values if f"{value}\n".encode() not in everything]
    first = (desk.work / "day1").read_text().strip()
    return first == "111111" and not lost, f"code {again.code()}; day 1 has used {first}, and should 111111; inputs that are gone: {lost}"


main(scenario)
