#!/usr/bin/env -S python3 -B
# Bug D9.
"""`restart` must free the name of a socket that has been bound since the set, whether that has been removed again or not.
A command binds it, or else the "child" or "rank" that the argument names."""
import subprocess
import sys

from harness import HOLDFAST, Job, fresh, main, stop
from short_models import model

BIND = r"""#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
int bind_both(void) {
    struct sockaddr_un kept = {AF_UNIX, "kept"}, removed = {AF_UNIX, "removed"};
    int failures = !!bind(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&kept, sizeof kept);
    failures += 2 * !!bind(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&removed, 2 + 7);
    return unlink("removed"), failures;
}
"""
WAYS = {"command": 'system("../tool") >> 8', "child": 'pclose(popen("../tool", "r")) >> 8', "rank": "bind_both()"}
BODY = r"""while (access("go", F_OK)) usleep(20000), barrier();
    char line[32];
    sprintf(line, "%d", WAY), put("found", line);
    puts("done"), fflush(stdout);
    while (access("end", F_OK)) usleep(20000), barrier();"""


def test(folder):
    subprocess.run(["cc", "-xc", "-o", folder / "tool", "-"], input=BIND + "int main(void) { return bind_both(); }", text=True, check=True)
    cwd, program = fresh(folder, "run"), model(folder, BODY.replace("WAY", WAYS[[*sys.argv[1:], "command"][0]]), BIND)
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "300ms", "--archive", folder / "archive", "--archive-every", "600s", program)
    job.until_event("archived")
    (cwd / "go").touch()
    job.until("the sockets have been bound", lambda: job.stdout)
    first = (cwd / "found").read_text()
    stop(job.process)
    (cwd / "end").touch()
    again = subprocess.run([HOLDFAST, "restart", folder / "archive"], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True,
                           timeout=60, check=False)
    found = first, again.returncode, (cwd / "found").read_text()
    return found == ("0", 0, "0"), f"the failures at first, the code of `restart`, and the failures then: {found}"


main(test)
