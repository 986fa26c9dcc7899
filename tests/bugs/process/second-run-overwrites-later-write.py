#!/usr/bin/env -S python3 -B
# Bug V213.
"""A child writes a file anew and lives on, while its rank only waits. Another program writes that file, and then the rank is
killed. The file must keep the later write, whether the job goes on or stops."""
from harness import Job, fresh, main
from short_models import Cue, model, running

BODY = r"""
    if (!fork()) put("result", "child"), prctl(PR_SET_NAME, "waits"), await_end(argv[1]), _exit(0);
    wait(NULL);
"""


def test(folder):
    program, cue, result = model(folder, BODY, "#include <sys/prctl.h>"), Cue(), fresh(folder, "run") / "result"
    job = Job(result.parent, "-n", 1, "--checkpoint-every", "600s", program, cue.pid)
    job.until("the child's write", lambda: running(program, "waits"))
    result.write_text("later")
    job.kill_rank(0)
    cue.give()
    code, text = job.wait(), result.read_text()
    is_explained = code == 0 or "must run a child process again" in job.stderr
    return text == "later" and is_explained, f"the code is {code}, and the file has {text!r}"


main(test)
