#!/usr/bin/env -S python3 -B
# Bug L112.
"""A command starts a static program that cannot be traced, after its launcher has left. The job must stop, as it would have before,
whether the next launcher is there by then or not, and whether that follows the command for an archive or not."""
import subprocess

from harness import Job, Pool, fresh, main, wait_for
from short_models import Cue, model


def test(folder):
    subprocess.run(["cc", "-static", "-xc", "-o", folder / "idle", "-"], input="int main(void) {}", text=True, check=True)
    pool, program = Pool(folder, 3, 1), model(folder, 'printf("%d", system(argv[1]));')
    cases = [([], "../idle", False), (["--archive", folder / "archive"], "../idle", False), ([], "/bin/true", True),
             (["--allow-unsupervised"], "../idle", True)]
    for number, (options, tool, may_end) in enumerate(cases):
        cwd, cue = fresh(folder, str(number)), Cue()
        command = f": > began; while [ -e /proc/{cue.pid} ]; do sleep 0.1; done; strace -o /dev/null {tool}"
        job = Job(cwd, "-n", 1, *options, program, command, pool=pool)
        wait_for("the command runs", (cwd / "began").exists)
        job.attach(pool)
        cue.give()
        found = job.wait(), job.stdout
        if found != (0, "0") if may_end else not found[0] or "cannot be traced" not in job.stderr:
            return False, f"{tool} with {options} gave {found}: {job.last_words()}"
        pool.ask("cancel", job.until_event("accepted")["job"])
    cwd, cue = fresh(folder, "background"), Cue()
    command = f"(while [ -e /proc/{cue.pid} ]; do sleep 0.1; done; strace -o /dev/null ../idle) &"
    job = Job(cwd, "-n", 1, model(folder, 'system(argv[1]), put("began", ""), await("end");', name="leaves"), command, pool=pool)
    wait_for("the command has returned", (cwd / "began").exists)
    job.attach(pool)
    cue.give()
    (cwd / "end").touch()
    if job.wait() != 1 or "in the background" not in job.stderr:
        return False, f"work in the background gave {job.wait(0)}: {job.last_words()}"
    return True, "the job has stopped for the static program, unless that was allowed"


main(test)
