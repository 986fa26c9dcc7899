#!/usr/bin/env -S python3 -B
# Bug M40.
"""Another program writes a mapped file while a child waits for it, and then the rank is killed. The rank must find that write
once it has collected the child's second run."""
from harness import Job, fresh, main
from short_models import Cue, model, running

BODY = r"""
    const char *table = mmap(NULL, 3, PROT_READ, MAP_SHARED, open("table", O_RDONLY), 0);
    if (!fork()) prctl(PR_SET_NAME, "waits"), await_end(argv[1]), _exit(0);
    wait(NULL);
    printf("%.3s\n", table);
"""


def test(folder):
    program, cue = model(folder, BODY, "#include <sys/mman.h>\n#include <sys/prctl.h>"), Cue()
    (table := fresh(folder, "run") / "table").write_text("old")
    job = Job(table.parent, "-n", 1, "--checkpoint-every", "600s", program, cue.pid)
    first = job.until("the child", lambda: running(program, "waits"))
    with open(table, "r+") as file:
        file.write("new")
    job.kill_rank(0)
    job.until("the second run", lambda: running(program, "waits") - first)
    cue.give()
    found = job.wait(), job.stdout
    return found == (0, "new\n"), f"the code and what the rank has read: {found}"


main(test)
