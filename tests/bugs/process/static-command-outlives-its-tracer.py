#!/usr/bin/env -S python3 -B
# Bug L112.
"""A static program must end with its tracer. Without one it could lose writes, or go on with the registers of a call of the tracer's."""
import os
import signal
import subprocess

from harness import CannotRun, Job, fresh, is_descendant, main
from short_models import Cue, model

TOOL = r"""#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    int tracer = 0;
    char line[99];
    for (FILE *status = fopen("/proc/self/status", "r"); fgets(line, 99, status);) sscanf(line, "TracerPid: %d", &tracer);
    printf("%d\n", tracer), fflush(stdout);
    while (getpgid(atoi(words[1])) >= 0) usleep(20000);
}
"""


def test(folder):
    subprocess.run(["cc", "-static", "-xc", "-o", folder / "tool", "-"], input=TOOL, text=True, check=True)
    cwd, cue = fresh(folder, "run"), Cue()
    job = Job(cwd, "-n", 1, model(folder, 'printf("%d", system(argv[1]));'), f"exec ../tool {cue.pid} > tracer")
    tracer = int(job.until("the tool runs", lambda: (cwd / "tracer").exists() and (cwd / "tracer").read_text()))
    if not is_descendant(tracer):
        raise CannotRun(f"its tracer is {tracer}")
    os.kill(tracer, signal.SIGKILL)
    job.until("the tracer has ended", lambda: job.process.poll() is not None or not is_descendant(tracer))
    cue.give()
    found = job.wait(), job.stdout
    return found == (0, str(int(signal.SIGKILL))), f"the job's code and the command's status are {found}"


main(test)
