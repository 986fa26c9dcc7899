#!/usr/bin/env python3
# Bug A30.
"""Commands and children of every kind open a file to append, and then overwrite it. `restart` must undo that, and no signal may fail their
`fcntl` on a pipe."""
import subprocess

from desk import PRELUDE, Missed, main

TOOL = r'''
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
static void tick(int number) {}
int main(int argc, char **argv) {
    int file = open(argv[1], O_WRONLY | O_APPEND), ends[2];
    if (strstr(argv[1], "hole")) return fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4), 0;
    if (fcntl(file, F_SETFL, 0) || write(file, "1002", 4) != 4 || pipe(ends)) return 1;
    if (strstr(argv[1], "static")) return 0;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(500, 500);
    for (int i = 0; i < 3000; i++) if (fcntl(ends[0], F_SETFL, O_NONBLOCK)) return 1;
}
'''
SOURCE = PRELUDE + r'''
static void model(char **argv) {
    await("go");
    for (char **name = argv + 1, text[99]; !rank && *name; name++) {
        char *tool = strstr(*name, "static") ? "./static" : "./dynamic";
        int status;
        sprintf(text, "%s.seen", *name), put(text, get(*name)), sprintf(text, "%s %s", tool, *name);
        if (strstr(*name, "command")) status = system(text);
        else if (fork()) wait(&status);
        else execle(tool, tool, *name, NULL, strstr(*name, "bare") ? (char *[]){NULL} : environ);
        if (status) fprintf(stderr, "%s has failed\n", *name), exit(1);
    }
    say("written"), await("end");
}
'''
NAMES = ["command", "static-command", "hole-by-command", "child", "static-child", "bare-child", "hole-by-child"]


def scenario(desk):
    for name, options in ("static", ["-static-pie"]), ("dynamic", []):
        subprocess.run(["cc", *options, "-o", desk.work / name, "-xc", "-"], input=TOOL, text=True, check=True)
    for name in NAMES:
        (desk.work / name).write_text("1001")
    first = desk.start("run", "--archive", desk.root / "archive", "--checkpoint-every", "1s", "-n", 2, desk.build("model", SOURCE), *NAMES)
    first.until("a set", lambda: first.events("archived"))
    (desk.work / "go").touch()
    first.until_printed("written")
    first.stop()
    (desk.work / "end").touch()
    second = desk.start("restart", desk.root / "archive")
    if second.wait(120) != 0:
        raise Missed(f"code {second.code()}: {second.said()}")
    kept = [name for name in NAMES if (desk.work / f"{name}.seen").read_text() != "1001\n"]
    return not kept, f"code 0; these have kept the overwrite: {kept}"


main(scenario)
