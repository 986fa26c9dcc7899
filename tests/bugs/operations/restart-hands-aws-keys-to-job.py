#!/usr/bin/env python3
# Bug G100.
"""A job may not read the keys in ~/.aws (P125), also after `restart`. They are made up, for a store on loopback."""
import subprocess
from pathlib import Path

from desk import PRELUDE, Missed, main

SOURCE = PRELUDE + 'static void model(char **argv) { await("go"); if (!rank) system("env > provenance.txt"); }'


def scenario(desk):
    address, aws = f"127.0.0.1:{desk.free_port()}", desk.root / "home/.aws"
    (desk.root / "store/lab").mkdir(parents=True)
    desk.agents["store"] = subprocess.Popen([Path("build/python/bin/rclone").absolute(), "serve", "s3", "--config=", "--etag-hash=", f"--addr={address}",
                                             "--auth-key=MADEUP,made-up-secret", desk.root / "store"], env=desk.env, stderr=subprocess.DEVNULL)
    aws.mkdir(0o700)
    (aws / "config").write_text(f"[default]\nregion=us-east-1\nendpoint_url=http://{address}\n")
    (aws / "credentials").write_text("[default]\naws_access_key_id=MADEUP\naws_secret_access_key=made-up-secret\n")
    job = desk.start("run", "-n", 2, "--checkpoint-every", "1s", "--archive", "s3://lab/run", desk.build("model", SOURCE))
    job.until("a set", lambda: job.events("archived"), 120)
    job.stop()
    (desk.work / "go").touch()
    job = desk.start("restart", "s3://lab/run")
    if job.wait(120) != 0:
        raise Missed(f"code {job.code()}: {job.said()}")
    lines = [it for it in (desk.work / "provenance.txt").read_text().splitlines() if "made-up-secret" in it]
    return not lines, f"the job's command saw {lines}"


main(scenario)
