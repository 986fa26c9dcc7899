#!/usr/bin/env -S python3 -B
# Bug I51.
"""A rank is killed amid the tool that it has executed. The replay must stop before that appends twice, and else end as the tool does."""
from pathlib import Path

from harness import Job, build, fresh, main

SOURCE = """
#include <mpi.h>
#include <unistd.h>
int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Finalize();
    return execlp("sh", "sh", "-c", words[1], NULL);
}
"""


def test(folder):
    (folder / "model.c").write_text(SOURCE)
    program, found = build(folder, folder / "model.c"), []
    for name, work in ("appends", "echo result >>table"), ("prints", "true"):
        (cwd := fresh(folder, name)).joinpath("table").touch()
        job = Job(cwd, "-n", 1, program, f"{work}; echo begun; test -e __pycache__/replay || exec sleep 100; echo ended; exit 7")
        job.until("the tool", lambda job=job: job.stdout and "sleep" in Path(f"/proc/{job.where(0)['pid']}/comm").read_text())
        job.mark_replay()
        job.kill_rank(0)
        found.append((job.wait(), job.stdout.split(), (cwd / "table").read_text()))
    return found == [(1, ["begun"], "result\n"), (7, ["begun", "ended"], "")], f"the codes, stdout and tables: {found}"


main(test)
