#!/usr/bin/env -S python3 -B
# Bug A143.
"""An open that does not wait must outlast a lease, in any command or child. This script holds the lease, until it hears of that open."""
import fcntl
import os
import signal
import subprocess

from harness import Job, fresh, main
from short_models import model

TOOL = '#include <fcntl.h>\nint main(void) { return open("input", O_RDONLY | O_NONBLOCK) < 0; }\n'
BODY = 'await("go"), printf("%d\\n", *argv[1] == \'s\' ? system(argv[2]) : pclose(popen(argv[2], "r")));'


def test(folder):
    for name, *flags in ["dynamic"], ["static", "-static"]:
        subprocess.run(["cc", *flags, "-xc", "-o", folder / name, "-"], input=TOOL, text=True, check=True)
    program, wrong = model(folder, BODY), []
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    for number, words in enumerate([("system", "../dynamic"), ("system", "../static"), ("popen", "../dynamic"), ("popen", "env -i ../dynamic")]):
        job = Job(cwd := fresh(folder, str(number)), "-n", 1, program, *words)
        fcntl.fcntl(file := os.open(cwd / "input", os.O_CREAT), fcntl.F_SETLEASE, fcntl.F_WRLCK)
        (cwd / "go").touch()
        job.until("the open", lambda file=file: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        os.close(file)
        if (job.wait(), job.stdout) != (0, "0\n"):
            wrong.append(words)
    return not wrong, f"the open has failed in {wrong or 'none'}"


main(test)
