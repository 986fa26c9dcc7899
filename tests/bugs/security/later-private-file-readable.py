#!/usr/bin/env python3
# Bug X41.
"""A private file that appears in the home folder while a job runs, or is replaced there, is hidden from its ranks too."""
import sys
sys.dont_write_bytecode = True
from lab import *


def test(lab):
    lab.file("home/.git-credentials", "old\n", 0o600), lab.folder("home/data"), (lab.home / "link").symlink_to("data")
    grid, keys = lab.file("home/grid", "usable\n"), "~/.netrc ~/.git-credentials ~/.aws/credentials ~/cloud.pem"
    job = lab.start("run", "-n", 1, lab.probe, "write", "ready", "", "await", "go",
                    "child", f"cat {keys} ~/grid ~/link/later; ls ~; touch ~/made && echo is-writable; echo tried")
    need(until((lab.job / "ready").exists, 30), "the job did not start: " + job.text()[-300:])
    lab.folder("home/.aws"), lab.file("home/data/later", "usable\n")
    for name in (".netrc", ".git-credentials", ".aws/credentials", "cloud.pem"):
        lab.file("home/draft", lab.canary + "\n", 0o600).rename(lab.home / name)
    lab.file("home/run/go", "")
    text = lab.finish(job)
    need("\ntried" in text, "the child did not run: " + text[-300:])
    return ([f"a rank's child read {text.count(lab.canary)} of {keys}"] * (lab.canary in text)
            + [f"it was refused its inputs: {text[-300:]}"] * (text.count("usable\n") != 2 or "\ngrid\n" not in text)
            + ["it wrote in the home folder"] * ("\nis-writable" in text))


main(test, "later private files are hidden")
