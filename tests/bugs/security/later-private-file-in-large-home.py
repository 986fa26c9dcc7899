#!/usr/bin/env -S python3 -B
# Bug X41.
"""In a home folder of 2,500 entries, later private files are hidden as in a small one, and later inputs are not."""
import subprocess
import time

from lab import as_user, main, need, skip_unless, until


def test(lab):
    # Landlock opens all of a temporary folder, so the job sees the home folder elsewhere.
    moved = ["unshare", "-Urm" if lab.uid else "-m", "sh", "-c", 'mount --bind "$0" /mnt && cd /mnt/run && exec "$@"', lab.home]
    moved += ["unshare", f"--map-user={lab.uid}", f"--map-group={lab.uid}"] * bool(lab.uid)
    skip_unless(subprocess.run([*as_user(lab.uid), *moved, "test", "-x", lab.holdfast], check=False).returncode == 0, "no /mnt to use")
    for number in range(2500):
        (lab.home / f"slurm-{number}.out").touch()
    for name in "data", "data/old", "data/closed":
        lab.folder("home/" + name)
    lab.file("home/data/closed/key", lab.canary + " in a folder that was closed later\n")
    opened = lab.folder("home/data/opened", 0o700)
    lab.file("home/data/opened/input", "grid\n")
    time.sleep(2.1)  # Until then they would be listed again whatever their times.
    job = lab.start("run", "-n", 1, lab.probe, "write", "ready", "", "await", "go", "child", "cat ~/.netrc ~/data/old/input",
                    "system", "cat ~/.netrc ~/data/*/key ~/data/new/deep/key ~/data/*/input", before=moved, env={"HOME": "/mnt"})
    need(until((lab.job / "ready").exists, 30), "the job did not start: " + job.text()[-300:])
    lab.folder("home/data/new"), lab.folder("home/data/new/deep")
    for name in ".netrc", "data/old/key", "data/new/deep/key":
        lab.file("home/" + name, f"{lab.canary} in {name}\n", 0o600)
    (lab.home / "data/closed").chmod(0o700)
    lab.file("home/data/old/input", "grid\n")
    opened.chmod(0o755)
    lab.file("home/run/go", "")
    lines = lab.finish(job).splitlines()
    return [it for it in lines if lab.canary in it] + [f"a new input was not read: {lines[-5:]}"] * (lines.count("grid") != 3)


main(test, "the size of the home folder makes no difference")
