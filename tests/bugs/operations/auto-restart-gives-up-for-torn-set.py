#!/usr/bin/env -S python3 -B
# Bug O191.
"""A job under --auto-restart has one set, which loses a rank's object and keeps its index. Then a rank's machine and both holders
are away for longer than the launcher waits, and return with their disks. With no set to go back to, the job must wait for them.

With --control the set stays whole, and the job restarts."""
import subprocess

from desk import CONTROL, HOLDFAST, PRELUDE, main, need

LONGER_THAN_THE_WAIT = 66
SOURCE = PRELUDE + 'static void model(char **argv) { say("begun"), await("end"), say("done"); }'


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
    if not CONTROL:
        next(archive.glob("generation-*/rank-0-*")).unlink()
    count = len(job.events("saved"))
    job.until("more checkpoints", lambda: len(job.events("saved")) > count + 4)
    saved = job.events("saved")[-1]
    away = [it["machine"] for it in job.events("started") if it["rank"] == saved["rank"]] + saved["holders"]
    desk.crash(*away)
    need("the loss", lambda: job.events("lost"))
    job.wait(LONGER_THAN_THE_WAIT)
    for name in away:
        desk.agent(name, "--etcd", url)
    (desk.work / "end").touch()
    code = job.wait()
    return code == 0 and job.text() == "begun\ndone\n", f"code {code}: {job.said(3)}"


main(scenario)
