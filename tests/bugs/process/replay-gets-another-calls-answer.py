#!/usr/bin/env -S python3 -B
# Bug D2.
"""A replay that makes another file call than its first run must stop as differing. It must not act on the stored answer."""
from harness import HERE, Job, build, fresh, main

# Calls without libc tell the replay from the first run, and leave word that it has been given the other file's bytes.
SOURCE = r"""#include <fcntl.h>
#include <sys/syscall.h>
#include "steps.h"
static long raw(long number, const char *path, long mode) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(path), "S"(mode) : "rcx", "r11", "memory");
    return number;
}
int main(int count, char **words) {
    char text[8] = "";
    MPI_Init(0, 0);
    int is_replay = !raw(SYS_access, "__pycache__/replay", 0);
    if (!is_replay && *words[1] == 'k') access("first", R_OK);
    else if (read(open(is_replay ? "other" : "first", O_RDONLY), text, 5) > 0 && is_replay) raw(SYS_mkdir, "__pycache__/misled", 0755);
    hold();
    return MPI_Finalize();
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, faults = build(folder, folder / "model.c", f"-I{HERE}"), []
    for difference in ("kind", "name"):
        cwd = fresh(folder, difference)
        for name in ("first", "other", "hold"):
            (cwd / name).write_text(name)
        (cwd / "__pycache__").mkdir()
        job = Job(cwd, "-n", 1, "--checkpoint-every", "1h", program, difference)
        job.until("it holds", lambda job=job: "holding" in job.stdout)
        job.mark_replay()
        job.kill_rank(0)
        found = job.wait(), "not deterministic" in job.stderr, "panicked" in job.stderr, (cwd / "__pycache__/misled").exists()
        if found != (1, True, False, False):
            faults.append(f"another {difference}: the code, and whether it has differed, panicked and been misled: {found}")
    return not faults, "; ".join(faults) or "each replay has stopped as differing"


main(test)
