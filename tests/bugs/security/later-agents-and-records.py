#!/usr/bin/env -S python3 -B
# Bug G1.
"""A job that already runs reaches neither a later agent's data folder, nor a later job's records, nor a pool under another TMPDIR."""
from lab import main, need, until

LOOK = "for file in $(cat files); do head -c 1 $file > /dev/null && echo SAW $file; done 2> /dev/null; echo LOOKED"


def test(lab):
    def launch(name, *options, then=(), **more):
        job = lab.start("run", *options, "-n", 1, lab.probe, "write", name, "", "await", name + "-go", *then, **more)
        need(until((lab.job / name).exists, 40), "a job did not start: " + job.text()[-300:])
        return job

    first = launch("first", then=["child", LOOK, "system", LOOK, "read", "token"])
    elsewhere = lab.folder("elsewhere")
    pool = lab.pool(1, token=lab.token(), data=lab.folder("disks"))
    jobs = {"first": first, "named": launch("named", *pool), "local": launch("local", env={"TMPDIR": str(elsewhere)})}
    token, = elsewhere.rglob("token")
    files = [token, next(lab.root.glob("disks/m0/seats/*/tls/seat.key")), next(lab.job.glob(".holdfast-*/events"))]
    lab.file("home/run/files", " ".join(map(str, files)))
    (lab.job / "token").symlink_to(token)
    secret = token.read_text()
    for name, job in jobs.items():
        (lab.job / (name + "-go")).touch()
        lab.finish(job)
    text = first.text()
    need(text.splitlines().count("LOOKED") == 2, "the job did not look: " + text[-300:])
    return ([line for line in text.splitlines() if line.startswith("SAW")] + ["a rank read the secret"] * (secret in text)
            + [f"job {name} failed: {job.text()[-300:]}" for name, job in jobs.items() if job.returncode])


main(test, "all that Holdfast made later was covered")
