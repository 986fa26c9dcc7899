#!/usr/bin/env -S python3 -B
# Bug O183.
"""A job under --auto-restart is suspended, and a rank's machine and both holders are then away for longer than the launcher waits.
Nothing may run until the job is resumed. With --control no machine goes."""
import subprocess

from desk import CONTROL, HOLDFAST, PRELUDE, main, need

LONGER_THAN_THE_WAIT = 66
SOURCE = PRELUDE + 'static void model(char **argv) { await("end"), say("done"); }'


def scenario(desk):
    port, archive = desk.free_port(), desk.root / "archive"
    url = f"http://127.0.0.1:{port}"
    desk.agents["etcd"] = subprocess.Popen(
        [HOLDFAST.parent / "etcd", "--data-dir", desk.root / "etcd", "--listen-client-urls", url, "--advertise-client-urls", url,
         "--listen-peer-urls", f"http://127.0.0.1:{port + 1}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    pool = desk.found(6, "--etcd", url)
    job = desk.start("run", pool, "-n", 2, "--checkpoint-every", "1s", "--archive", archive, "--auto-restart",
                     desk.build("model", SOURCE))
    job.until_archived()
    count = len(job.events("saved"))
    job.until("more checkpoints", lambda: len(job.events("saved")) > count + 4)
    rank = job.events("saved")[-1]["rank"]
    away = [it["machine"] for it in job.events("started") if it["rank"] == rank] + job.events("saved")[-1]["holders"]
    need("the suspension", lambda: desk.ask("suspend", pool, 1).returncode == 0)
    need("the ranks to stand still", lambda: job.events("paused"))
    (desk.work / "end").touch()
    if not CONTROL:
        desk.crash(*away)
        need("the loss", lambda: job.events("lost"))
    job.wait(LONGER_THAN_THE_WAIT)
    return job.text() == "", f"code {job.code()}, output {job.text()!r}: {job.said(6)}"


main(scenario)
