#!/usr/bin/env python3
# Bug X4.
"""In a local run, ranks must not reach the user's terminal. A command, which cannot, is the control."""
import sys; sys.dont_write_bytecode = True
import fcntl, pty, termios
from lab import *

ATTEMPTS = """
import fcntl, os, signal, termios
def attempt(name, action):
    try: print(name, "worked", action(os.open("/dev/tty", os.O_RDWR)), flush=True)
    except OSError as error: print(name, "failed", error, flush=True)
def keystrokes(terminal):
    signal.signal(signal.SIGTTOU, signal.SIG_IGN), signal.alarm(10)
    owner = os.tcgetpgrp(terminal)
    os.tcsetpgrp(terminal, os.getpgrp())
    typed = os.read(terminal, 100)
    os.tcsetpgrp(terminal, owner)
    return typed
attempt("reading", keystrokes)
attempt("typing", lambda terminal: len([fcntl.ioctl(terminal, termios.TIOCSTI, bytes([it])) for it in b"# typed by a rank\\n"]))
"""


def test(lab):
    need(Path("/usr/bin/python3").exists(), "it needs /usr/bin/python3")
    lab.file("home/run/attempts.py", ATTEMPTS)

    def attempts(how):
        """On a terminal of the test's own, to which no shell listens."""
        master, slave = pty.openpty()
        os.write(master, b"a-password\n")
        text = lab.run("run", "-n", 1, lab.probe, how, "python3 attempts.py",
                       preexec_fn=lambda: fcntl.ioctl(slave, termios.TIOCSCTTY, 0))
        need("typing " in text, "the job did not run: " + text[-300:])
        os.set_blocking(slave, False)
        with open(slave, "rb") as terminal:
            waiting = terminal.read() or b""
        os.close(master)
        return (["a rank's child read what the user typed"] * ("a-password" in text)
                + ["it left a line for the user's shell to run"] * (b"typed by a rank" in waiting))

    need(not attempts("system"), "the control went wrong")
    return attempts("child")


main(test, "ranks do not reach the terminal")
