#!/usr/bin/env python3
# Bug X2.
"""A job takes the permissions off its own directory and starts a command, which puts them back.

What is hidden in that directory must stay hidden: the token file, the launcher's records, and the undo log.
"""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    token = lab.token("home/run/pool.token")
    pool = lab.pool(token=token)
    command = (f"chmod 755 {lab.job}; cd {lab.job}; cat pool.token; "
               "for folder in .holdfast-*; do touch $folder/planted && echo wrote-in $folder; done")
    options = ["run", *pool, "-n", 1, "--archive", lab.home / "archive", lab.probe, "chdir", lab.tmp]
    leaks = lambda text: (["a command read the pool's secret"] * (lab.secret in text)
                          + ["it wrote in the undo log's folder"] * ("wrote-in .holdfast-undo-" in text)
                          + ["it wrote in the launcher's records"] * bool(re.search(r"wrote-in \.holdfast-[0-9a-f]{16}", text)))
    control = lab.run(*options, "system", command)
    need("system: status" in control and not leaks(control), "the control went wrong: " + control[-300:])
    shutil.rmtree(lab.home / "archive")
    found = leaks(lab.run(*options, "chmod", "0", lab.job, "system", command))
    lab.job.chmod(0o755)

    # In the home folder itself, that uncovers every hidden name.
    command = f"chmod 755 {lab.home}; cat {lab.key}; echo changed >> {lab.profile}"
    text = lab.run("run", "--allow-write", lab.home, "-n", 1, lab.probe, "chmod", "300", lab.home, "system", command, cwd=lab.home)
    lab.home.chmod(0o755)
    return (found + ["a job in the home folder read ~/.ssh/key"] * (lab.canary in text)
            + ["it changed the existing ~/.profile"] * ("changed" in lab.profile.read_text()))


main(test, "what is hidden stays hidden whatever the mode of the job's directory")
