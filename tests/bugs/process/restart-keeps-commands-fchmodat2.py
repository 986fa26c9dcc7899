#!/usr/bin/env -S python3 -B
# Bug D9.
"""`restart` must give files their old modes, however a command has changed them. A call that nobody knows must not be carried out."""
import subprocess

from harness import HOLDFAST, Job, fresh, main, stop
from short_models import model

TOOL = r"""#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
    char link[32];
    sprintf(link, "/proc/self/fd/%d", open("linked", O_RDONLY));
    if (syscall(452, AT_FDCWD, "named", 0755, 0) && errno != ENOSYS || chmod(link, 0755)) return 1;
    return syscall(466, AT_FDCWD, "named", 0, "user.none") != -1 || errno != ENOSYS ? 2 : 0;
}
"""
BODY = r"""struct stat named, linked;
    while (access("go", F_OK)) usleep(20000), barrier();
    stat("named", &named), stat("linked", &linked);
    char line[32];
    sprintf(line, "%o %o %d", named.st_mode & 0777, linked.st_mode & 0777, system("../tool")), put("found", line);
    puts("done"), fflush(stdout);
    while (access("end", F_OK)) usleep(20000), barrier();"""


def test(folder):
    subprocess.run(["cc", "-xc", "-o", folder / "tool", "-"], input=TOOL, text=True, check=True)
    cwd = fresh(folder, "run")
    for name in ("named", "linked"):
        (cwd / name).touch(0o600)
    options = "--checkpoint-every", "300ms", "--archive", folder / "archive", "--archive-every", "600s"
    job = Job(cwd, "-n", 1, "--machines", 3, *options, model(folder, BODY, "#include <sys/stat.h>"))
    job.until_event("archived")
    (cwd / "go").touch()
    job.until("the command has run", lambda: job.stdout)
    stop(job.process)
    (cwd / "end").touch()
    again = subprocess.run([HOLDFAST, "restart", folder / "archive"], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                           timeout=60, check=False)
    found = again.returncode, (cwd / "found").read_text()
    return found == (0, "600 600 0"), f"the code of `restart`, and the modes and status that its job has found: {found}"


main(test)
