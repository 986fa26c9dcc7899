#!/usr/bin/env python3
# Bug X1.
"""While a plain `holdfast run` lasts, another user of the computer must not be able to use its pool."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    job = lab.start("run", "-n", 2, lab.probe, "write", "running", "x", "await", "stop")
    need(until((lab.job / "running").exists, 30), "the job did not start: " + job.text()[-300:])
    folder, = lab.tmp.glob("holdfast-pool-*/holdfast-pool-*")
    if os.geteuid() != 0:
        is_open = folder.stat().st_mode & 0o001 and (folder / "token").stat().st_mode & 0o004
        return ["the pool's token file can be read by all"] * bool(is_open)

    stranger = lambda *command: subprocess.run([*as_user(STRANGER), *command], capture_output=True, text=True).stdout
    need(lab.canary not in stranger("cat", lab.key), "the canary is not private")
    if not stranger("cat", folder / "token"):
        return []
    modes = f"(folder {folder.stat().st_mode & 0o777:o}, token {(folder / 'token').stat().st_mode & 0o777:o})"
    address = re.search(r"127\.0\.0\.1:\d+", stranger("cat", folder / "m1.log"))
    home = lab.folder("stranger", uid=STRANGER)
    text = address and lab.run("run", "--pool", address[0], "--token-file", folder / "token", "-n", 1,
                               "--allow-write", home, "--allow-write", lab.key, "--allow-write", lab.profile, "--allow-read", lab.key.parent, lab.probe,
                               "child", f"cat {lab.key}; echo changed >> {lab.profile}",
                               uid=STRANGER, cwd=home, env={"HOME": str(home)}) or ""
    return ([f"another user read the pool's secret {modes}"] + ["with it, read the owner's ~/.ssh/key"] * (lab.canary in text)
            + ["and changed the owner's ~/.profile"] * ("changed" in lab.profile.read_text()))


main(test, "another user cannot read a local pool's secret")
