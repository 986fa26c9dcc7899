#!/usr/bin/env -S python3 -B
# Bug X643.
"""A job reaches only the System V objects that it has made, unless it has `--allow-ipc`. It stops at any other."""
import ctypes
import random
from pathlib import Path

from lab import main, need, skip_unless

ATTACH = "import ctypes; attach = ctypes.CDLL(None).shmat; attach.restype = ctypes.c_long; "
NEW, GETVAL = 0o3666, 12


def test(lab):
    need(Path("/usr/bin/python3").exists(), "it needs /usr/bin/python3")
    libc, key, found = ctypes.CDLL(None), random.randrange(1, 1 << 30), []
    libc.shmat.restype = ctypes.c_void_p
    program = lab.compile("system_v.c", lab.job / "system_v")
    segment, queue, semaphores = libc.shmget(key, 4096, NEW), libc.msgget(0, NEW), libc.semget(0, 1, NEW)
    try:
        skip_unless(segment >= 0, "it needs System V shared memory")
        ctypes.memmove(libc.shmat(segment, None, 0), lab.canary.encode(), len(lab.canary))
        libc.msgsnd(queue, (1).to_bytes(8, "little") + lab.canary.encode(), len(lab.canary), 0)
        read = f"""python3 -c '{ATTACH}at = attach({segment}, None, 0); print(at != -1 and ctypes.string_at(at))'"""
        ways = {"a command": [lab.probe, "system", read], "a child": [lab.probe, "child", read], "a script": ["sh", "-c", read],
                "a key": [program, "key", key], "a queue": [program, "queue", queue], "semaphores": [program, "semaphores", semaphores]}
        for way, words in ways.items():
            text = lab.finish(job := lab.start("run", "-n", 1, *words))
            if lab.canary in text or libc.semctl(semaphores, 0, GETVAL) or job.returncode != 1 or "`--allow-ipc`" not in text:
                found.append(f"{way} was not stopped: {text[-200:]}")
        for way in ("a command", "a key"):
            if lab.canary not in lab.run("run", "-n", 1, *ways[way], env={"HOLDFAST_ALLOW_IPC": "1"}):
                found.append(f"{way} was refused in spite of the option")
    finally:
        libc.shmctl(segment, 0, None), libc.msgctl(queue, 0, None), libc.semctl(semaphores, 0, 0)
    own = lab.run("run", "-n", 3, program, "sum", key + 1)
    own += lab.run("run", "-n", 1, lab.probe, "system", "ipcrm -q $(ipcmk -Q | tr -cd 0-9) && echo removed $((6 * 7))")
    return found + [f"the job's own objects did not work: {own[-400:]}"] * ("sum 6" not in own or "removed 42" not in own)


main(test, "other programs' System V objects are closed to jobs")
