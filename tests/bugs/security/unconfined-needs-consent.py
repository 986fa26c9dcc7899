#!/usr/bin/env -S python3 -B
# Bug G2.
"""Where the kernel has neither mount namespaces nor Landlock, no code of a job runs without `--allow-unconfined`."""
import subprocess

from lab import as_user, main, skip_unless, until


def test(lab):
    bare = ["unshare", "-Ur", "sh", "-c", 'echo 0 > /proc/sys/user/max_mnt_namespaces; exec "$@"', "sh",
            lab.compile("../../programs/without_landlock.c", lab.home / "software/without_landlock", compiler="cc")]
    skip_unless(subprocess.run([*as_user(lab.uid), *bare, "true"], check=False).returncode == 0, "no user namespaces")
    steps, wrong = ["-n", 1, lab.probe, "child", f"cat {lab.key}"], []
    pool = lab.pool(1, token=lab.token(), before=bare)
    for who, options, before in ("launcher", [], bare), ("machine", pool, []):
        text = lab.run("run", *options, "--allow-unconfined", *steps, before=before)
        wrong += [f"the option did not help at such a {who}: {text[-300:]}"] * (lab.canary not in text)
        job = lab.start("run", *options, *steps, before=before)
        until(lambda job=job: job.poll() is not None or "--allow-unconfined" in job.text(), 30)
        if lab.canary in job.text() or "--allow-unconfined" not in job.text():
            wrong.append(f"such a {who} did not refuse the job: {job.text()[-300:]}")
    return wrong


main(test, "a job runs unconfined only by its user's word")
