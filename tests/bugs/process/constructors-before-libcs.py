#!/usr/bin/env -S python3 -B
# Bug I165.
"""Some constructors run before libc's. What they append under a script is there once, on an old glibc and beside a sanitizer too.

They are that of a library which asks to be the first, that of one which names no other, and a program's `.preinit_array`.
"""
from subprocess import run

import other_glibc
from harness import Job, build, fresh, main
from short_models import script

BEGIN = r"""#include <fcntl.h>
#include <unistd.h>
static void begin(void) { write(open("history", O_WRONLY | O_APPEND | O_CREAT, 0644), "begun\n", 6); }
__attribute__((used, section(SECTION))) static void (*entry)(void) = begin;
"""
MAIN = "#include <mpi.h>\nint main(void) { return MPI_Init(0, 0), MPI_Finalize(); }\n"
KEEP = "-Wl,--no-as-needed"


def test(folder):
    def library(name, *inputs):
        run(["cc", "-w", "-shared", "-fPIC", '-DSECTION=".init_array"', KEEP, *inputs, "-o", folder / name], check=True)
        return folder / name

    (begin := folder / "begin.c").write_text(BEGIN)
    (folder / "model.c").write_text(MAIN)
    bare = library("libbare.so", begin, "-nostdlib")
    kinds = {"first": [library("libfirst.so", begin, "-Wl,-z,initfirst")], "bare": [library("libouter.so", "-nostartfiles", "-lc", bare)],
             "preinit": [begin, '-DSECTION=".preinit_array"']}
    wrong = []
    builds = {"own": [], "old": other_glibc.before_2_30(), "new": other_glibc.since_2_41(),
              "address": ["-fsanitize=address"], "thread": ["-fsanitize=thread"], "undefined": ["-fsanitize=undefined"]}
    for name, flags in builds.items():
        for kind, inputs in kinds.items():
            program, cwd = build(folder, folder / "model.c", KEEP, *inputs, *flags), fresh(folder, f"{kind}-{name}")
            job = Job(cwd, "-n", 1, script(cwd, program), env={"ASAN_OPTIONS": "detect_leaks=0"})
            if (found := (job.wait(), (cwd / "history").read_text())) != (0, "begun\n"):
                wrong.append(f"{cwd.name}: {found}")
    return not wrong, "; ".join(wrong) or "each has run once"


main(test)
