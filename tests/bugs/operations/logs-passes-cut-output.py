#!/usr/bin/env python3
# Bug A190.
"""`logs` gives 0 only for the whole output. An ended job's spool ends in zeros, is cut amid a frame, and is emptied."""
from desk import PRELUDE, Missed, main, need

SOURCE = PRELUDE + 'static void model(char **argv) { say("energy 1"); }'


def scenario(desk):
    pool = desk.found()
    job = desk.start("run", pool, "-n", 2, desk.build("model", SOURCE))
    if job.wait() != 0:
        raise Missed(job.said())
    need("the whole output", lambda: desk.ask("logs", pool).stdout == "energy 1\n")
    [spool] = (desk.root / "home").rglob("stdout")
    whole, codes = spool.read_bytes(), []
    for contents in (whole, whole[:-4] + bytes(4), whole[:-4], b""):
        spool.write_bytes(contents)
        codes.append(desk.ask("logs", pool).returncode)
    return codes == [0, 1, 1, 1], f"the codes are {codes}"


main(scenario)
