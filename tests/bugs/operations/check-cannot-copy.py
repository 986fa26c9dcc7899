#!/usr/bin/env python3
# Bug O120.
"""A directory that `check` cannot copy says nothing of the program, so the code must be 3, and not that of "not safe"."""
from desk import PRELUDE, main


def scenario(desk):
    with open(desk.work / "huge", "w") as file:
        file.truncate(9 << 30)
    reply = desk.ask("check", "-n", 2, desk.build("model", PRELUDE + "static void model(char **argv) {}"))
    return reply.returncode == 3 and "holds over" in reply.stderr, f"code {reply.returncode}: {reply.stderr!r}"


main(scenario)
