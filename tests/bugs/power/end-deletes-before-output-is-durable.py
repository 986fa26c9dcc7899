#!/usr/bin/env -S python3 -B
# Bug L2.
"""`holdfast run --archive` exits with 0, and checkpoints and undo log are deleted, before the output is durable. After a power
cut the output is gone, and neither `attach` nor `restart` can bring it back.

LOCAL=1 runs on a local pool with `--sync-files always`, which is ignored there. CONTROL=1 gives that option on a named pool."""
import os
import powercut as pc


def test(lab):
    job = ["-n", "3", lab.compile("scribbler.c"), "80", "awr"]
    expected, _ = lab.undisturbed(*job)
    disk, archive = lab.job_on(lab.disk("local", owner=lab.desk)), lab.folder / "archive"
    is_local = bool(os.environ.get("LOCAL"))
    if not is_local:
        lab.start_pool(3, disks=False)
    options = ["--sync-files", "always"] if is_local or os.environ.get("CONTROL") else []
    options += ["--machines", "3"] if is_local else []
    if lab.run("--checkpoint-every", "1s", "--archive", archive, *options, *job, pool=not is_local).wait(60) != 0:
        raise pc.CannotRun("the job failed")
    lab.wait_event("archived", 1)
    disk.commit_journal()  # as 5 s later; data would wait for 30 s
    lab.cut(lab.desk)
    lab.boot(lab.desk)
    wrong = pc.differences(expected, lab.job)
    if not wrong:
        return True, "the output is whole after the cut"
    restart = lab.launch("restart", archive, pool=False)
    code = restart.wait(60)
    return code == 0 and not pc.differences(expected, lab.job), \
        f"run exited with 0; after the cut {len(wrong)} files are wrong ({wrong[0]}); restart exited with {code}: {restart.last_words()}"


pc.main(test)
