#!/usr/bin/env -S python3 -B
# Bug L670.
"""Each file that every set needs gets a flipped bit, and `restart` must go on. Then the undo folder is deleted under that job,
which must not go on calling its sets archived."""
import shutil
import powercut as pc


def test(lab):
    archive = lab.folder / "archive"
    lab.start_pool(3, disks=False)
    first = lab.run("--checkpoint-every", "500ms", "--archive", archive, "--archive-every", "500ms", "-n", 2,
                    lab.compile("../operations/ticker.c"), 1000000, 20000)
    lab.wait_event("archived")
    pc.wait_for("the cancellation", lambda: lab.ask("cancel", 1).returncode == 0 and first.wait(60) is not None)
    [folder] = [it.parent for it in lab.job.glob(".holdfast-undo-*/job")]
    for path in (folder / name for name in ("job", "staged", "last")):
        damaged = bytearray(path.read_bytes())
        damaged[-1] ^= 1
        path.write_bytes(damaged)
    sets, second = len(lab.events("archived")), lab.launch("restart", archive)
    pc.wait_for("the restart", lambda: len(lab.events("archived")) > sets or second.wait(0) is not None)
    if second.wait(0) is not None:
        return False, f"restart exited with {second.wait(0)}: {second.last_words()}"
    # While the job repeats old lines, the launcher notes those in the folder, and rightly leaves if it cannot.
    pc.wait_for("a new line", second.stdout)
    shutil.move(folder, lab.folder / "removed")
    sets, is_told = len(lab.events("archived")), lambda: "a restart needs" in second.stderr()
    # One set may have been under way.
    more = lambda: len(lab.events("archived")) - sets
    pc.wait_for("a warning or two sets", lambda: is_told() or more() > 1)
    return bool(is_told()), f"{more()} sets were called archived without the undo folder: {second.last_words()}"


pc.main(test)
