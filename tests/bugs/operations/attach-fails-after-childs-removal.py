#!/usr/bin/env python3
# Bug A12.
"""A rank has a file open for reading, and its child packs that with `gzip`, which removes the name. Later the launcher gets
SIGTERM. `attach` must go on, and the rank must read the rest (P40, P7).

--control runs the same command by `system()`.
"""
import signal
import time

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    int file = rank ? -1 : open("input", O_RDONLY);
    if (!rank) strcmp(argv[1], "child") ? system("gzip input") : pclose(popen("gzip input", "r"));
    say("packed");
    await("end");
    char last[9] = "nothing";
    if (!rank) pread(file, last, 8, 8 << 20), say(last);
}
'''


def scenario(desk):
    (desk.work / "input").write_bytes(bytes(8 << 20) + b"the rest")
    pool = desk.found()
    job = desk.start("run", pool, "-n", 2, "--checkpoint-every", "1s", desk.build("model", SOURCE), "command" if CONTROL else "child")
    job.until_printed("packed")
    time.sleep(3)
    job.stop(signal.SIGTERM)
    (desk.work / "end").touch()
    for options in ([], ["--force"]):
        again = desk.start("attach", pool, *options)
        if again.wait() is None:
            raise Missed(f"attach does not end: {again.said()}")
        if again.code() == 0:
            return again.text() == "the rest\n", f"attach {options} gives 0, and prints {again.text()!r}"
    return False, f"even attach --force gives {again.code()}: {again.said(1)}"


main(scenario)
