#!/usr/bin/env -S python3 -B
# Bug L6.
"""At a first `restart` the output's folder is missing, as when it is not mounted yet. The undo log's records for it are skipped and
deleted. The user is told to put that right and try again, and does. That restart ends with 0 and doubled lines.

WAY=link: at the first try the job's directory is behind a symbolic link instead. CONTROL=1 makes no first try."""
import os
import powercut as pc


def test(lab):
    program, archive, is_link = lab.compile("scribbler.c"), lab.folder / "archive", os.environ.get("WAY") == "link"
    expected, _ = lab.undisturbed("-n", "3", program, "120", "a")
    (lab.job / "results").mkdir()
    lab.start_pool(3, disks=False)
    lab.run("--checkpoint-every", "1s", "--archive", archive, "-n", "3", program, "120", "a", "results")
    lab.wait_event("archived")
    pc.time.sleep(1.5)
    lab.cut(lab.desk, *lab.machines)  # the job's directory is on no disk of theirs, and loses nothing
    if lab.events("finished"):
        raise pc.CannotRun("the job ended too soon")
    lab.boot(lab.desk)
    if not os.environ.get("CONTROL"):
        moved = lab.job if is_link else lab.job / "results"
        moved.rename(lab.folder / "moved")
        if is_link:
            moved.symlink_to(lab.folder / "moved")
        first = lab.launch("restart", archive, pool=False)
        if first.wait(60) == 0:
            wrong = pc.differences(expected, lab.job / "results")
            return not wrong, f"the first restart exited with 0; {wrong}"
        print("first try:", first.last_words())
        moved.unlink(missing_ok=True)
        (lab.folder / "moved").rename(moved)
    restart = lab.launch("restart", archive, pool=False)
    code, wrong = restart.wait(60), pc.differences(expected, lab.job / "results")
    return code == 0 and not wrong, f"restart exited with {code}; {wrong or restart.last_words()}"


pc.main(test)
