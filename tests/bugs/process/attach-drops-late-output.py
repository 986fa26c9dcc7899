#!/usr/bin/env python3
# Bug E5.
"""What background work prints outlasts its launcher. A script's work itself does not, which the job must say."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = 'system(argv[1]), put("begun", ""), await("go");'
WORK = """echo early; await() { until [ -e $1 ]; do sleep 0.05; done; }
(await begun; echo before; sleep 1; touch printed; await go; echo after) &"""


def test(folder):
    pool, program = Pool(folder, 3, 1), model(folder, BODY)
    cases = [([program, WORK], 0, "early before after"), ([script(folder / "bin", f"{WORK}\nexec {program} true")], 1, "early before")]
    for words, code, printed in cases:
        job = Job(cwd := fresh(folder, f"run{code}"), "-n", 1, *words, pool=pool)
        job.until("the work has printed", (cwd / "printed").exists)
        job.process.kill()
        job.attach(pool)
        (cwd / "go").touch()
        if (job.wait(), job.stdout.split(), "cut short" in job.stderr) != (code, printed.split(), bool(code)):
            return False, f"code {job.process.poll()} and {job.stdout!r}, for {code} and {printed!r}: {job.last_words()}"
    return True, "the next launcher prints it"


main(test)
