#!/usr/bin/env -S python3 -B
# Bug V213.
"""A child writes a file in one of several ways and lives on, and its rank is killed. A change that another program has made
meanwhile must last. If that has only read the file, the job must go on, although the child writes other bytes each time."""
from harness import Job, fresh, main
from short_models import Cue, model, running

BODY = r"""
    if (!fork()) {
        FILE *file = fopen(*argv[2] == 'm' ? "draft" : "result", "w");
        fprintf(file, "child %ld", (long)syscall(SYS_getpid)), fflush(file);
        if (*argv[2] != 'o') fclose(file);
        if (*argv[2] == 'm') rename("draft", "result");
        if (*argv[2] == 't') put("result", "child, twice"), utimes("result", (struct timeval[2]){{16}, {16}});
        prctl(PR_SET_NAME, "waits");
        while (getpgid(atoi(argv[1])) > 0) rmdir("__pycache__"), usleep(20000);
        _exit(0);
    }
    wait(NULL);
"""
CHANGES = {"writes": lambda it: it.write_text("later"), "removes": lambda it: it.unlink(), "reads": lambda it: it.read_text()}
CASES = [("closes", "removes"), ("moves", "writes"), ("opens", "writes"),
         ("closes", "reads"), ("moves", "reads"), ("opens", "reads"), ("touches", "reads")]


def contents(path):
    return path.read_text() if path.exists() else None


def problem(folder, program, way, other):
    cue, result = Cue(), fresh(folder, f"{way}-{other}") / "result"
    job = Job(result.parent, "-n", 1, "--checkpoint-every", "600s", program, cue.pid, way)
    job.until("the child's write", lambda: running(program, "waits"))
    CHANGES[other](result)
    before = contents(result)
    # The supervisor takes the kernel's events before it answers a call, so the second of these comes after it has seen the change.
    for _ in range(2):
        ask = result.parent / "__pycache__"
        ask.mkdir()
        job.until("the child's answer", lambda ask=ask: not ask.exists())
    job.kill_rank(0)
    cue.give()
    code, after = job.wait(), contents(result)
    if other == "reads":
        is_right = code == 0 and after.startswith("child")
    else:
        is_right = after == before and (code == 0 or f"{result} anew" in job.stderr)
    return None if is_right else f"{way}, {other}: the code is {code}, and the file has {after!r}: {job.last_words()}"


def test(folder):
    program = model(folder, BODY, "#include <sys/prctl.h>\n#include <sys/syscall.h>\n#include <sys/time.h>")
    problems = [it for case in CASES if (it := problem(folder, program, *case))]
    return not problems, "; ".join(problems) or f"all {len(CASES)} cases are right"


main(test)
