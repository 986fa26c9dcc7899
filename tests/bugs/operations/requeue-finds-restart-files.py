#!/usr/bin/env python3
# Bug O3.
"""`--requeue` runs a command again after a failed replay or a lost machine, with its whole input, as often as allowed and for no other cause."""
import json
import os
import signal
import subprocess

from lab import check, main, until


def scenario(lab):
    lab.found(5)
    program, events = lab.build("own-restart-file"), lab.folder / "events"
    (lab.work / "input").write_text("7\n")

    def run(*words):
        (lab.work / "restart").unlink(missing_ok=True)
        with open(lab.work / "input") as stdin:
            return lab.start("run", "-n", 2, "--events", events, *words, stdin=stdin)

    def second_rank(job, line, earlier_runs):
        def starts():
            told = map(json.loads, events.read_text().split("\n")[:-1])
            return [it for it in told if it["event"] == "started" and (it["rank"], it["epoch"]) == (1, 0)]

        until("a run to stand still", lambda: job.printed().endswith(line))
        return until("its event", lambda: starts()[earlier_runs:])[0]

    job = run("--requeue", 1, program, 2, "fickle")
    for earlier_runs, line in enumerate(["3 21\n", "6 42\n"]):
        os.kill(second_rank(job, line, earlier_runs)["pid"], signal.SIGKILL)
    job.ends(1, "a replay has failed, so the command runs again").says("giving up")

    job = run("--requeue", 1, "--protect", "none", program, 1)
    lab.agents[int(second_rank(job, "3 21\n", 2)["machine"][1:])].kill()
    check(job.ends(0, "a machine was lost").printed() == "".join(f"{it} {7 * it}\n" for it in range(1, 11)), job.printed())

    check("runs again" not in lab.start("run", "-n", 2, "--requeue", 1, program, 0).ends(3).said(), "an abort is requeued")
    lab.start("run", "--requeue", 1, "-n", 1, program, 0, stdin=subprocess.PIPE).ends(1, "cannot be a pipe")


main(scenario)
