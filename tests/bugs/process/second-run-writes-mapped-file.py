#!/usr/bin/env -S python3 -B
# Bug V1.
"""A child that runs again writes a file that its rank has mapped, and says so by shared memory. The rank must see that, or stop."""
from harness import Job, fresh, main
from short_models import model

BODY = r"""
volatile char *mapped = mmap(0, 1, PROT_READ, MAP_SHARED, open("state", O_RDONLY), 0);
volatile char *flag = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
if (!fork()) {
    fputs("started\n", stderr), await("__pycache__/replay");
    *flag = write(open("state", O_WRONLY), "1", 1), _exit(0);
}
while (!*flag) usleep(1000);
char found = *mapped;
wait(0), printf("%c\n", found);
"""


def test(folder):
    (cwd := fresh(folder, "job")).joinpath("state").write_text("0")
    job = Job(cwd, "-n", 1, model(folder, BODY, "#include <sys/mman.h>"))
    job.until("the child", lambda: "started" in job.stderr)
    job.kill_rank(0)
    job.until("its second run", lambda: job.stderr.count("started") == 2)
    job.mark_replay()
    found = job.wait(), job.stdout
    is_named = found == (1, "") and "of which the rank has a shared mapping" in job.stderr
    return found == (0, "1\n") or is_named, f"code and output are {found}: {job.last_words()}"


main(test)
