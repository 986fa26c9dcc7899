#!/usr/bin/env -S python3 -B
# Bug H850. Expected to fail.
"""A job that may write the home folder can neither read nor change a hidden file that its user makes or replaces meanwhile."""
import os

from lab import main, need, until


def test(lab):
    job = lab.start("run", "--allow-write", lab.home, "-n", 1, lab.probe, "write", "ready", "", "await", "go",
                    "child", "cat .netrc; echo changed >> .profile; echo tried", cwd=lab.home)
    need(until((lab.home / "ready").exists, 30), "the job did not start: " + job.text()[-300:])
    lab.file("home/.netrc", lab.canary + "\n", 0o600)
    lab.file("home/draft", "edited\n").rename(lab.profile)
    lab.file("home/go", "")
    text = lab.finish(job)
    need("\ntried" in text, "the child did not run: " + text[-300:])
    return (["a rank's child read ~/.netrc"] * (lab.canary in text)
            + ["it changed ~/.profile"] * (lab.profile.read_text() != "edited\n"))


main(test, "later hidden files are out of reach", users=[os.geteuid()])
