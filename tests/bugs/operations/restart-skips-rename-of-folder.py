#!/usr/bin/env python3
# Bug A4.
"""At a year's end a job moves its folder `out` to `year1`, and makes a new `out`. `restart` must take that back.

The trigger: somebody has put a plot into the new `out` while the job ran. --control leaves the plot out.
The plot must be kept.
"""
import signal

from desk import CONTROL, PRELUDE, Missed, main, note

SOURCE = PRELUDE + r'''
static void months(int from, int to) { char name[32]; for (; !rank && from <= to; from++) sprintf(name, "out/month%02d", from), put(name, from); }
static void model(char **argv) {
    if (!rank) mkdir("out", 0755);
    months(1, 12), say("first year");
    await("begin");
    if (!rank && system("rm -rf year1 && mv out year1 && mkdir out")) MPI_Abort(MPI_COMM_WORLD, 3);
    months(13, 14), say("second year");
    await("end");
}
'''


def files(desk):
    return sorted(str(it.relative_to(desk.work)) for it in desk.work.glob("[oy]*/month*"))


def scenario(desk):
    archive = desk.root / "archive"
    job = desk.start("run", "-n", 2, "--checkpoint-every", "3s", "--archive", archive, desk.build("model", SOURCE))
    job.until_printed("first year")
    job.until("a set", lambda: job.events("archived"))
    (desk.work / "begin").touch()
    job.until_printed("second year")
    if not CONTROL:
        (desk.work / "out/plot.png").write_text("a picture")
    wanted = files(desk)
    job.stop(signal.SIGTERM)
    (desk.work / "end").touch()
    again = desk.start("restart", archive)
    if again.wait(90) is None:
        raise Missed(f"the restart does not end: {again.said()}")
    note(again.said(9))
    anywhere = len(list(desk.root.rglob("month01")))
    is_whole = (again.code(), files(desk)) == (0, wanted) and (CONTROL or any(desk.work.rglob("plot.png")))
    return is_whole, (f"code {again.code()}, with {len(files(desk))} of {len(wanted)} months; "
                      f"{anywhere} copies are left of month01, which was written before the set")


main(scenario)
