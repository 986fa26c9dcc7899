#!/usr/bin/env python3
# Bug O11.
"""A job of another build with the same format is restarted from an archive that has lost its copy of that build.
That must ask for `--release` before any file changes, and heed it."""
import shutil

from desk import HOLDFAST, PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) { await("go"); if (!rank) put("result", 1); say("written"), await("end"), say("done"); }
'''


def scenario(desk):
    archive, other = desk.root / "archive", shutil.copytree(HOLDFAST.parents[1], desk.root / "home/other", symlinks=True)
    with open(other / "lib/libmpich.so.12", "ab") as library:
        library.write(b"another build")
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE),
                     holdfast=other / "bin/holdfast")
    job.until_archived()
    (desk.work / "go").touch()
    job.until_printed("written")
    job.stop()
    (desk.work / "end").touch()
    (archive / "release.tar.lz4").unlink()
    refused = desk.start("restart", archive)
    if refused.wait() != 1 or "--release" not in refused.said() or not (desk.work / "result").exists():
        return False, f"without --release, code {refused.code()}: {refused.said()}"
    again = desk.start("restart", "--release", other, archive)
    return again.wait() == 0 and "done" in again.text(), f"with --release, code {again.code()}: {again.said()}"


main(scenario)
