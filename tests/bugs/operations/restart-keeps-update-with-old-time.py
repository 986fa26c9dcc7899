#!/usr/bin/env python3
# Bug A182.
"""`restart` undoes a command's changes, or needs --force (P82, P45). A tool adds 1 through a mapping, as `numpy.memmap` does, to a file in /dev/shm."""
import sys
import tempfile
from pathlib import Path

from desk import CONTROL, PRELUDE, main

SOURCE = PRELUDE + 'static void model(char **argv) { await("go"); if (!rank) system(argv[2]), system(argv[1]); say("done"), await("end"); }'
TOOL = r'''
#include <fcntl.h>
#include <sys/mman.h>
int main(int argc, char **argv) {
    volatile char *count = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[1], O_RDWR), 0);
    if (*count < '9') ++*count;
}
'''


def scenario(desk):
    with tempfile.TemporaryDirectory(dir=desk.work if CONTROL else "/dev/shm") as folder:
        archive, count = desk.root / "archive", Path(folder, "count")
        count.write_text("0")
        first = f"touch {count}" if "--touch" in sys.argv else "true"
        job = desk.start("run", "-n", 2, "--checkpoint-every", "300ms", "--archive", archive, desk.build("model", SOURCE), f"{desk.build('tool', TOOL)} {count}", first)
        job.until("a set", lambda: job.events("archived"))
        (desk.work / "go").touch()
        job.until_printed("done")
        job.stop()
        (desk.work / "end").touch()
        code = desk.start("restart", archive).wait()
        return code != 0 or count.read_text() == "1", f"code {code}, and the count is {count.read_text()}"


main(scenario)
