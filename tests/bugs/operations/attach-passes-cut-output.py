#!/usr/bin/env python3
# Bug A192.
"""`logs` and `attach` give 0 only for the whole output. The spool of an ended job, which nobody has been shown, is emptied."""
from desk import PRELUDE, main, need

SOURCE = PRELUDE + 'static void model(char **argv) { say("energy 1"); }'


def scenario(desk):
    pool = desk.found()
    desk.ask("run", pool, "--detach", "-n", 2, desk.build("model", SOURCE))
    need("the whole output", lambda: desk.ask("logs", pool, "--follow").stdout == "energy 1\n")
    [spool] = (desk.root / "home").rglob("stdout")
    spool.write_bytes(b"")
    codes = [desk.ask(verb, pool).returncode for verb in ("logs", "attach")]
    return 0 not in codes, f"the codes are {codes}"


main(scenario)
