#!/usr/bin/env -S python3 -B
# Bug I204.
"""A library's constructor binds a Unix socket in a temporary folder, and removes both. The rank is killed."""
import sys
from subprocess import run

from harness import HERE, Job, build, fresh, main

CONTROL = "--control" in sys.argv
LIBRARY = rb"""#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
int result;
__attribute__((constructor)) static void begin(void) {
    char folder[] = "/tmp/toolXXXXXX";
    struct sockaddr_un address = {AF_UNIX};
    sprintf(address.sun_path, "%s/socket", mkdtemp(folder));
    int own = socket(AF_UNIX, SOCK_STREAM, 0);
    result = bind(own, (void *)&address, sizeof address);
    close(own), unlink(address.sun_path), rmdir(folder);
}
"""
PROGRAM = r"""#include "steps.h"
extern int result;
int main(void) { return MPI_Init(0, 0), hold(), printf("bind gave %d\n", result), MPI_Finalize(); }
"""


def test(folder):
    library = folder / "libtool.so"
    run(["cc", "-shared", "-fPIC", f"-DCONTROL={CONTROL:d}", "-xc", "-", "-o", library], input=LIBRARY, check=True)
    (folder / "model.c").write_text(PROGRAM)
    program, cwd = build(folder, folder / "model.c", f"-I{HERE}", library), fresh(folder, "run")
    (cwd / "hold").touch()
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "1h", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    if not CONTROL:
        job.kill_rank(0)
    (cwd / "hold").unlink()
    found = job.wait(20), job.stdout.splitlines()[-1:]
    is_stopped = found == (1, ["holding"]) and "cannot replay, since it binds a socket" in job.stderr
    return found == (0, ["bind gave 0"]) or is_stopped, f"the code and the last line: {found}"


main(test)
