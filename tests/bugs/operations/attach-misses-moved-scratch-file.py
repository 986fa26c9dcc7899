#!/usr/bin/env python3
# Bug A107.
"""A scratch file is in a folder that the job has renamed, or is a command's under `--tmp rank`. `attach` must refuse while it is
gone, and go on when it is back."""
import signal

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    if (argv[1]) system(argv[1]);
    else chdir(getenv("TMPDIR")), mkdir("draft", 0700), put("draft/scratch", 40), rename("draft", "final"), chdir(getenv("WORK"));
    say("written"), await("end");
}
'''


def scenario(desk):
    pool, model = desk.found(), desk.build("model", SOURCE)
    for number, words in enumerate([[model], ["--tmp=rank", model, "echo 40 > $TMPDIR/scratch"]], 1):
        job = desk.start("run", pool, "-n", 1, *words, env={"WORK": str(desk.work)})
        job.until_printed("written")
        job.stop(signal.SIGTERM)
        [scratch] = {*(desk.root / "tmp").rglob("scratch"), *desk.root.parent.glob(f"holdfast-tmp-*/0/{desk.root.name}/tmp/scratch")}
        scratch.rename(desk.root / "away"), (desk.work / "end").touch()
        job = desk.start("attach", pool, number)
        if job.wait() == 0 or "scratch is gone" not in job.said():
            return False, f"job {number} gave {job.code()}: {job.said()}"
        (desk.root / "away").rename(scratch)
        job = desk.start("attach", pool, number)
        if job.wait() != 0:
            return False, f"with its file, job {number} gave {job.code()}: {job.said()}"
        scratch.unlink(), (desk.work / "end").unlink()
    return True, "each was refused, and then went on"


main(scenario)
