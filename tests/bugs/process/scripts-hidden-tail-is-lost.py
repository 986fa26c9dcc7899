#!/usr/bin/env python3
# Bug E101.
"""A script is lost with its launcher. The job must not end with 0 without what an inner wrapper, or another file's trap, does after the program."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    pool, program, found = Pool(folder, 1, 1), model(folder, 'put("holding", ""), await("go");'), []
    for name, text in ("inner", f"./{program.name}"), ("trap", f". ./site.sh\n{program}"), ("plain", f". /dev/null\n{program}"):
        script(cwd := fresh(folder, name), f"{program}\ntouch result").rename(cwd / program.name)
        (cwd / "site.sh").write_text("trap 'touch result' EXIT\n")
        job = Job(cwd, "-n", 1, script(cwd, text), pool=pool)
        job.until("it holds", (cwd / "holding").exists)
        job.attach(pool)
        (cwd / "go").touch()
        found.append(job.wait())
    return found == [1, 1, 0], f"the codes with an inner wrapper, a trap and neither are {found}"


main(test)
