#!/usr/bin/env python3
# Bug S13. Expected to fail.
"""In a local pool a rank's machine and both holders lose power, and with it the last determinants. The job must halt, not end."""
import sys
sys.dont_write_bytecode = True
from harness import *


def agents(job):
    """Each agent's process id and command line, by its name."""
    children = [int(pid) for it in Path(f"/proc/{job.process.pid}/task").glob("*/children") for pid in it.read_text().split()]
    commands = {pid: Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] for pid in children}
    return {words[3]: (pid, words) for pid, words in commands.items() if words[1:3] == ["agent", "--name"]}


def test(folder):
    program = build(folder, "../../programs/stopwatches.c")
    job = Job(fresh(folder, "run"), "-n", 5, "--machines", 5, "--checkpoint-every", "2s", program, 100000)
    holders = job.until_event("saved", rank=1)["holders"]
    laps = job.stdout.count("\n")
    job.until("further laps", lambda: job.stdout.count("\n") >= laps + 3)
    victims = [agents(job)[name] for name in (job.where(1)["machine"], *holders)]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid, _ in victims:
            os.kill(pid, number)
    job.until("all three are given up", lambda: len(job.events("lost")) >= 3, 15)
    words = victims[0][1]
    shutil.rmtree(Path(words[words.index("--data-dir") + 1]) / "records")
    for _, words in victims:
        agent = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        cleanups.append(lambda agent=agent: (agent.kill(), agent.wait()))
    job.until("the job halts", lambda: "--go-back" in job.stderr, 10)
    return job.wait(3) in (None, 69), f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
