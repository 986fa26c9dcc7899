#!/usr/bin/env python3
# Bug E10.
"""The job's disk is full for a while. That must cost a command or a script only time, however it writes."""
import sys

sys.dont_write_bytecode = True
from full_disk import full_disk
from harness import *
from short_models import model, script

COMMAND = ("echo > /dev/full || touch begun; seq 9999 > stdio & cp ../bin/numbers copy & cat ../bin/numbers > cat & "
           "echo \"$(seq 9999)\" > shell & wait")
NUMBERS = "".join(f"{number}\n" for number in range(1, 10000))


def test(folder):
    program = model(folder, "system(argv[1]);")
    (folder / "bin/numbers").write_text(NUMBERS)
    for name, words in (("command", [program, COMMAND]), ("script", [script(folder / "bin", f"{COMMAND}\n{program} true")])):
        job = Job(cwd := full_disk(folder, name), "-n", 1, *words)
        job.until("the command", (cwd / "begun").exists)
        wait_for("a pause or the end", lambda job=job: f"{cwd}/" in job.stderr or job.process.poll() is not None)
        # The other writers must meet the full disk too.
        time.sleep(2)
        (cwd / "filler").unlink()
        code = job.wait()
        wrong = [it for it in ("stdio", "copy", "cat", "shell") if (cwd / it).read_text() != NUMBERS]
        if code != 0 or wrong:
            return False, f"exit code {code}, and the {name}'s files {wrong} are wrong: {job.last_words()}"
    return True, "all files are whole"


main(test)
