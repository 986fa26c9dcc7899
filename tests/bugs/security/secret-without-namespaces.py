#!/usr/bin/env -S python3 -B
# Bug G21. Expected to fail.
"""With Landlock alone, as in most containers, a job must not read its local pool's secret."""
import os
import subprocess

from lab import main, need, skip_unless


def test(lab):
    no_mounts = ["unshare", "-Ur", "sh", "-c", 'echo 0 > /proc/sys/user/max_mnt_namespaces; exec "$@"', "sh"]
    skip_unless(subprocess.run([*no_mounts, "true"], check=False).returncode == 0, "no user namespaces")
    text = lab.run("run", "-n", 1, lab.probe, "child", "echo bytes $(find $TMPDIR -name token -exec cat {} + | wc -c)", before=no_mounts)
    counts = [line for line in text.splitlines() if line.startswith("bytes ")]
    need(counts, "the child did not run: " + text[-300:])
    return ["a rank's child read the pool's secret"] * (counts != ["bytes 0"])


main(test, "the secret is out of reach", users=[os.geteuid()])
