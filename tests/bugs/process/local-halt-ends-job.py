#!/usr/bin/env python3
# Bug S13.
# Needs idle cores, since it writes over a gigabyte.
"""In a local pool a rank's machine and both holders lose power, and with it the last determinants. The job must halt, not end,
and go on when its user agrees."""
import sys
sys.dont_write_bytecode = True
from harness import *


def agents(job):
    """Each agent's process id and command line, by its name."""
    children = [int(pid) for it in Path(f"/proc/{job.process.pid}/task").glob("*/children") for pid in it.read_text().split()]
    commands = {pid: Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] for pid in children}
    return {words[3]: (pid, words) for pid, words in commands.items() if words[1:3] == ["agent", "--name"]}


def halted_job(cwd, program):
    """None if the cut has destroyed no determinant that a survivor needs, which a test cannot aim at."""
    job = Job(cwd, "-n", 5, "--machines", 5, "--checkpoint-every", "2s", program, 100000)
    holders = job.until_event("saved", rank=1)["holders"]
    laps = job.stdout.count("\n")
    job.until("further laps", lambda: job.stdout.count("\n") >= laps + 3)
    victims = [agents(job)[name] for name in (job.where(1)["machine"], *holders)]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid, _ in victims:
            os.kill(pid, number)
    job.until("all three are given up", lambda: len(job.events("lost")) >= 3)
    words = victims[0][1]
    shutil.rmtree(Path(words[words.index("--data-dir") + 1]) / "records")
    for _, words in victims:
        agent = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        cleanups.append(lambda agent=agent: (agent.kill(), agent.wait()))
    job.until("the job halts or goes on", lambda: "--go-back" in job.stderr or len(job.events("caught_up")) >= 3)
    if "--go-back" in job.stderr:
        return job
    while cleanups:
        cleanups.pop()()


def test(folder):
    program = build(folder, "../../programs/stopwatches.c")
    if not (job := next(filter(None, (halted_job(fresh(folder, f"run{cut}"), program) for cut in range(12))), None)):
        raise CannotRun("no cut made the job halt")
    if job.wait(3) is not None:
        return False, f"exit code {job.wait(0)}: {job.last_words()}"
    job.until("it says how to go on", lambda: f"kill -USR2 {job.process.pid}" in job.stderr)
    laps, was_unasked = job.stdout.count("\n"), "every rank goes back" in job.stderr
    os.kill(job.process.pid, signal.SIGUSR2)
    job.until("it goes on", lambda: "every rank goes back" in job.stderr and job.stdout.count("\n") >= laps + 3)
    return not was_unasked, f"it has halted, and gone back {'unasked' if was_unasked else 'when it was told to'}"


main(test)
