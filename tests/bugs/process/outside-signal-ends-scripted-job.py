#!/usr/bin/env python3
# Bug E81.
"""A job outlives a SIGHUP to its launcher and scripts, and the OOM killer's SIGKILL to a stand-in."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    pool, program = Pool(folder, 3, 1), model(folder, 'puts("begun"), fflush(stdout), await("go"), sleep(2), puts("done");')
    for number in signal.SIGHUP, signal.SIGKILL:
        cwd = fresh(folder, number.name)
        job = Job(cwd, "-n", 1, script(cwd, f"echo $$ > shell\n{program}"), pool=pool)
        job.until("the program runs", lambda job=job: job.stdout)
        shell = int((cwd / "shell").read_text())
        if number == signal.SIGHUP:
            job.process.send_signal(number), os.killpg(shell, number)
        else:
            os.kill(int(Path(f"/proc/{shell}/task/{shell}/children").read_text()), number)
        (cwd / "go").touch()
        if (job.wait(), job.stdout) != (0, "begun\ndone\n"):
            return False, f"{number.name} gives code {job.process.poll()}: {job.last_words()}"
    return True, "both jobs end well"


main(test)
