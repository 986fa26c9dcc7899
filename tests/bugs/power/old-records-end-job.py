#!/usr/bin/env -S python3 -B
# Bug L1.
"""A launcher attaches with an old copy of the job's directory, as from a volume's snapshot. It must not end the job, which goes on
when the right directory is back."""
import powercut as pc


def test(lab):
    job = ["-n", "3", lab.compile("scribbler.c"), "100", "awr"]
    expected, stdout = lab.undisturbed(*job)
    lab.start_pool(3, disks=False)
    launcher, copies = lab.run("--checkpoint-every", "1s", *job), [lab.folder / "old", lab.folder / "new"]
    for copy in copies:
        pc.wait_for("some lines", lambda: launcher.stdout().count(b"\n") >= 10)
        launcher.process.terminate()
        if launcher.wait(20) != 75:
            raise pc.CannotRun("the launcher did not leave its job in the pool")
        pc.sh("cp", "-a", lab.job, copy)
        launcher = lab.launch("attach") if copy == copies[0] else None
    codes = []
    for copy in copies:
        pc.sh("find", lab.job, "-mindepth", "1", "-delete")
        pc.sh("cp", "-a", f"{copy}/.", lab.job)
        launcher = lab.launch("attach")
        codes.append(launcher.wait(60))
    is_right = not pc.differences(expected, lab.job) and lab.ask("logs", "1").stdout.encode() == stdout
    return codes == [75, 0] and is_right, f"with the old directory and the new, attach exited with {codes}: {launcher.last_words()}"


pc.main(test)
