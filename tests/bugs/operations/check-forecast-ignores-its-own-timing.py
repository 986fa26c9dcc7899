#!/usr/bin/env python3
# Bug Q27. Expected to fail.
# Needs idle cores, since it loads or times its job.
"""`holdfast check` times a program with and without protection, and then forecasts a goodput that those times rule out."""
import re

from lab import check, main


def scenario(lab):
    (command := lab.start("check", "-n", 2, lab.build("timed_steps"))).process.wait(280)
    slowdown = float(re.search(r"ran ([\d.]+) times as long", command.printed())[1])
    forecast = re.search(r"a goodput of (\d\.\d+)", command.printed())
    check(not forecast or float(forecast[1]) < 1 / slowdown + 0.15, command.printed())


main(scenario)
