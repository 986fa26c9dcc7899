#!/usr/bin/env -S python3 -B
# Bug L18.
"""A power cut at the launcher while stdout floods a pipe, whose reader is spared. No byte may be missing, those that are shown twice
must be named, and they are at most 4 KiB."""
import os
import re
import signal
import threading
import powercut as pc

LINES = 200000
RIGHT = b"".join(b"%99d\n" % line for line in range(LINES))


def read_until_cut(lab, pipe, first):
    size = 0
    with open(pipe, "rb", buffering=0) as reader:
        while piece := reader.read(1 << 20):
            first.append(piece)
            if size < len(RIGHT) // 3 <= size + len(piece):
                os.kill(lab.desk.children[-1].pid, signal.SIGSTOP)
                lab.desk.disks[0].shut_down()
                lab.is_cut.set()
            size += len(piece)


def test(lab):
    program, pipe, said = lab.compile("flood.c"), lab.folder / "pipe", []
    lab.job_on(lab.disk("work", owner=lab.desk))
    os.mkfifo(pipe)
    lab.start_pool(3, disks=False)
    for job, when in enumerate(["auto", "always"], 1):
        first = []
        lab.is_cut = threading.Event()
        reader = threading.Thread(target=read_until_cut, args=[lab, pipe, first], daemon=True)
        reader.start()
        lab.run("--sync-files", when, "-n", 1, program, LINES, stdout=pipe)
        pc.wait_for("a third of the output", lab.is_cut.is_set, 120)
        lab.cut(lab.desk), reader.join(), lab.boot(lab.desk)
        second = lab.launch("attach", job)
        code, first, rest = second.wait(120), b"".join(first), second.stdout()
        twice, named = len(first) + len(rest) - len(RIGHT), re.search(r"they are the first (\d+)", second.stderr())
        doubtful = int(named[1]) if named else 0
        said.append(f"{when}: {twice} bytes twice, {doubtful} named, code {code}")
        is_whole = RIGHT.startswith(first) and RIGHT.endswith(rest) and 0 <= twice <= doubtful
        if not is_whole or code != 0 or doubtful > 4096:
            return False, f"{said[-1]}: {second.last_words()}"
    return True, "; ".join(said)


pc.main(test)
