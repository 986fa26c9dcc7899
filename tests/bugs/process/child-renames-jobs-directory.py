#!/usr/bin/env -S python3 -B
# Bug M473.
"""`getcwd` never asks for the job's own directory, so none of the job's processes may move that. They may move things into it."""
from harness import Job, build, fresh, main

SOURCE = r"""#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char **words) {
    int status;
    MPI_Init(0, 0);
    if (!strcmp(words[1], "rank")) status = rename("../run", words[2]);
    else if (!strcmp(words[1], "command")) status = system(words[2]);
    else if (fork()) wait(&status);
    else if (!strcmp(words[1], "child")) _exit(execlp("sh", "sh", "-c", words[2], NULL));
    else _exit(renameat2(AT_FDCWD, words[2], AT_FDCWD, "../run", RENAME_EXCHANGE));
    return MPI_Finalize() || status;
}
"""


def test(folder):
    (source := folder / "moves.c").write_text(SOURCE)
    program, move, jobs = build(folder, source), "mv ../run ../ran", {}
    cases = {"rank": [program, "rank", "../ran"], "child": [program, "child", move], "command": [program, "command", move],
             "script": ["sh", "-c", f"{move}; exec {program} child true"], "above": [program, "child", "mv ../../above/ ../../moved"],
             "exchange": [program, "exchange", "../other"], "into": [program, "child", "mv ../other . && mv other own"]}
    for name, words in cases.items():
        cwd = fresh(fresh(folder, name), "run")
        (cwd / "mark").touch(), (cwd / "../other").mkdir()
        jobs[name] = Job(cwd, "-n", 1, "--allow-write", folder, *words, env={"LC_ALL": "C"})

    def holds(name, job):
        if name == "into":
            return job.wait() == 0 and (folder / "into/run/own").is_dir()
        # The script goes on after its `mv` has failed.
        has_failed = job.wait() == (name != "script") and (folder / name / "run/mark").exists()
        return has_failed and (name in ("rank", "exchange") or "Permission denied" in job.stderr)

    wrong = {name: job.last_words() for name, job in jobs.items() if not holds(name, job)}
    return not wrong, str(wrong or jobs["child"].last_words())


main(test)
