#!/usr/bin/env -S python3 -B
# Bug L40.
"""`restart` must refuse, and change nothing, if another program had a file open for writing before a command appended to it, or has
opened it meanwhile: for a moment, for good, or by another name. It must not count the command's own opens, nor a reader's."""
import subprocess

from harness import HOLDFAST, Job, fresh, main, stop
from unusual_calls import compile_cases

COMMAND = "for f in own own held visited stays linked own; do printf 1 >> $f; done; touch own begun;" \
          " while test -e stay; do sleep 0.05; done"


def test(folder):
    program, cwd, archive = compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), fresh(folder, "run"), folder / "archive"
    for name in ["hold", "stay", "wait", "linked"]:
        (cwd / name).touch()
    (folder / "other-name").hardlink_to(cwd / "linked")
    options = "--machines", 3, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 2, *options, program, "command")
    job.until_event("archived")
    with open(cwd / "held", "ab", buffering=0) as held:
        (cwd / "hold").unlink()
        job.until("the command has appended", (cwd / "begun").exists)
        with open(cwd / "visited", "ab") as visited:
            visited.write(b"x"), held.write(b"x"), (cwd / "own").read_text()
        with open(folder / "other-name", "ab") as linked:
            linked.write(b"x")
        with open(cwd / "stays", "ab", buffering=0) as stays:
            stays.write(b"x")
            (cwd / "stay").unlink()
            job.until("it has ended", lambda: "appended" in job.stdout)
    stop(job.process)
    (cwd / "wait").unlink()

    def restart():
        return subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                              timeout=60, check=False)

    refused, files = restart(), [cwd / name for name in ("held", "linked", "stays", "visited")]
    for shared in files:
        if refused.returncode != 1 or f"had {', '.join(map(str, files))} open for writing" not in refused.stderr or shared.read_text() != "1x":
            return False, f"`restart` did not refuse for {shared.name}: code {refused.returncode}, {refused.stderr}"
        shared.write_text("")
    done, own = restart(), (cwd / "own").read_text()
    return (done.returncode, own) == (0, "111"), f"code {done.returncode}, {own!r}: {done.stderr[-200:]}"


main(test)
