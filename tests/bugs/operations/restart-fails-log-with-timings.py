#!/usr/bin/env python3
# Bug L40.
"""A model prints timings to `> log`, and so does a command or a child of its. No other program writes there, so a restart
must end with 0, without --force, and leave each line once."""
import signal

from desk import PRELUDE, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    say("header 0"), await("go");
    printf("rank %f\n", MPI_Wtime()), fflush(stdout);
    const char *line = "date '+helper %s.%N'; touch printed; until [ -e beside ]; do sleep 0.02; done";
    if (!strcmp(argv[1], "command")) put("beside", 1), system(line);
    else if (!vfork()) execlp("sh", "sh", "-c", line, NULL);
    await("printed"), printf("rank %f\n", MPI_Wtime()), fflush(stdout);
    put("beside", 1), wait(NULL);
    put("written", 1), await("end");
}
'''


def scenario(desk):
    model, results = desk.build("model", SOURCE), {}
    for helper in "command", "child":
        archive, work = desk.root / f"archive-{helper}", desk.work / helper
        work.mkdir()
        options = "-n", 1, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
        job = desk.start("run", *options, "sh", "-c", f"exec {model} {helper} > log", cwd=work)
        job.until("a set", lambda job=job: job.events("archived"))
        (work / "go").touch()
        job.until("the lines", (work / "written").exists)
        job.stop(signal.SIGKILL)
        (work / "end").touch()
        again = desk.start("restart", archive, cwd=work)
        results[helper] = again.wait(), (work / "log").read_text().split()[::2]
    return all(it == (0, ["header", "rank", "helper", "rank"]) for it in results.values()), f"the codes and lines are {results}"


main(scenario)
