#!/usr/bin/env python3
# Bug Q28. Expected to fail.
# Needs idle cores, since it loads or times its job.
"""`holdfast check` of a program with 4 s between two MPI calls takes its own kills for a lack of memory."""

from lab import check, main


def scenario(lab):
    (command := lab.start("check", "-n", 2, lab.build("quiet_phase"), 4)).process.wait(280)
    check("is memory short?" not in command.said(), command.said())
    command.ends()


main(scenario)
