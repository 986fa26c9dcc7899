#!/usr/bin/env -S python3 -B
# Bug O180.
"""A job under --auto-restart loses its archived sets. Then a rank's machine and both holders are away for longer than
the launcher waits, and return with their disks. With no set to go back to, the job must wait for them.

The program voids them itself, by swapping two folders. With --archive or --undo that folder is removed instead.
With --control the sets stay, and the job restarts."""
import json
import shutil
import subprocess
import sys

from desk import CONTROL, HOLDFAST, PRELUDE, main, need

LONGER_THAN_THE_WAIT = 66
SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    if (!rank && argv[1]) mkdir("old", 0700), mkdir("new", 0700), renameat2(AT_FDCWD, "old", AT_FDCWD, "new", RENAME_EXCHANGE);
    say("gone on"), await("end"), say("done");
}
'''


def scenario(desk):
    port, archive = desk.free_port(), desk.root / "archive"
    url = f"http://127.0.0.1:{port}"
    desk.agents["etcd"] = subprocess.Popen(
        [HOLDFAST.parent / "etcd", "--data-dir", desk.root / "etcd", "--listen-client-urls", url, "--advertise-client-urls", url,
         "--listen-peer-urls", f"http://127.0.0.1:{port + 1}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    pool = desk.found(6, "--etcd", url)
    job = desk.start("run", pool, "-n", 2, "--checkpoint-every", "1s", "--archive", archive, "--auto-restart",
                     desk.build("model", SOURCE), *([] if sys.argv[1:] else ["swap"]))
    job.until_archived()
    (desk.work / "go").touch()
    job.until_printed("gone on")
    if sys.argv[1:] and not CONTROL:
        shutil.rmtree(next(desk.work.glob(".holdfast-undo-*")) if "--undo" in sys.argv else archive)
    count = len(job.events("saved"))
    job.until("more checkpoints", lambda: len(job.events("saved")) > count + 4)
    rank = job.events("saved")[-1]["rank"]
    away = [it["machine"] for it in job.events("started") if it["rank"] == rank] + job.events("saved")[-1]["holders"]
    desk.crash(*away)
    need("the loss", lambda: job.events("lost"))
    job.wait(LONGER_THAN_THE_WAIT)
    for name in away:
        desk.agent(name, "--etcd", url)
    (desk.work / "end").touch()
    code, jobs = job.wait(), json.loads(desk.ask("jobs", "--all", "--json", pool).stdout)
    return code == 0 and job.text() == "gone on\ndone\n", f"code {code}, jobs {[it['state'] for it in jobs]}: {job.said(3)}"


main(scenario)
