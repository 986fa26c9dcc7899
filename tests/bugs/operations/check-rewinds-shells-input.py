#!/usr/bin/env python3
# Bug A54.
"""A shell loop checks each case of a list: `while read case; do holdfast check ./model $case; done < cases`. The program reads no
input, so each case must be checked once (P50). --control gives `check` /dev/null. The loop is cut off after three turns.
"""
import subprocess

from desk import CONTROL, HOLDFAST, PRELUDE, main


def scenario(desk):
    model = desk.build("model", PRELUDE + "static void model(char **argv) { say(argv[1]); }")
    (desk.work / "cases").write_text("one\ntwo\n")
    loop = f'''turns=0; while read case && [ $((turns += 1)) -le 3 ]; do
        echo $case; {HOLDFAST} check -n 2 {model} $case >&2 {"< /dev/null" if CONTROL else ""}; done < cases'''
    ran = subprocess.run(["sh", "-c", loop], cwd=desk.work, env=desk.env, capture_output=True, text=True, timeout=200, check=False)
    return ran.stdout.split() == ["one", "two"], f"the loop has checked {ran.stdout.split()}"


main(scenario)
