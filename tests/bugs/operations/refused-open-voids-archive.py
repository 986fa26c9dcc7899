#!/usr/bin/env python3
# Bug Y2.
"""Calls that are refused change nothing, so the job can be restarted although the undo log could not take them, and a mode
that the user has put right stays. If such a call succeeds, the sets are void, and the user is told."""
import os
import sys

from desk import PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    if (!renameat2(AT_FDCWD, "fixed/one", AT_FDCWD, "fixed/other", RENAME_EXCHANGE)) MPI_Abort(MPI_COMM_WORLD, 4);
    FILE *file = fopen("write-only", "wx") ?: fopen("result", "w");
    if (!file) MPI_Abort(MPI_COMM_WORLD, 3);
    fputs("new\n", file), fclose(file);
}
'''


def scenario(desk):
    result, other, archive = desk.work / "result", desk.work / "write-only", desk.root / "archive"
    for path, mode in (result, 0o000), (other, 0o200):
        path.write_text("old\n")
        path.chmod(mode)
    for name in "one", "other":
        (desk.work / "fixed" / name).mkdir(parents=True)
    (desk.work / "fixed").chmod(0o500)
    job = desk.start("run", "-n", 1, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"), 120)
    (desk.work / "go").touch()
    if job.wait(120) != 3:
        raise Missed(f"code {job.code()}: {job.said()}")
    result.chmod(0o200)
    job = desk.start("restart", archive)
    code = job.wait(120)
    result.chmod(0o600)
    (desk.work / "fixed").chmod(0o700)
    holds = code == 0 and result.read_text() == "new\n" and "cannot be undone" in job.said(99)
    return holds, f"the restart has ended with {code}: {job.said(99)}"


if os.geteuid() == 0 and "--bounded" not in sys.argv:
    RIGHTS = "-dac_override,-dac_read_search"
    os.execvp("setpriv", ["setpriv", f"--bounding-set={RIGHTS}", f"--inh-caps={RIGHTS}", sys.executable, *sys.argv, "--bounded"])
main(scenario)
