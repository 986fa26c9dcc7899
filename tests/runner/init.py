"""The first process in a test's namespaces: init.py SCRATCH COMMAND...

It furnishes the namespaces, runs the command and collects orphans. When its stdin ends, it interrupts the command.
"""
import contextlib
import ctypes
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

MS_BIND, MS_REC = 0x1000, 0x4000
PR_CAP_AMBIENT, PR_CAP_AMBIENT_CLEAR_ALL = 47, 4
SECONDS_TO_CLEAN_UP = 30
# `ip netns` keeps its names in /run. The home lies there too, since Holdfast treats one in a temporary folder differently.
OWN_FOLDERS = {"/run": 0o755, "/var/tmp": 0o1777, "/tmp": 0o1777}
HOME = "/run/home"
PATH_VARIABLES = ("CARGO_HOME", "CARGO_TARGET_DIR", "HOLDFAST", "HOLDFAST_DIST", "NEW_GLIBC", "OLD_GLIBC", "OLD_LIBS", "PATH",
                  "RUSTUP_HOME", "SCENARIOS")
libc = ctypes.CDLL(None, use_errno=True)


def mount(source, target, kind="", flags=MS_BIND | MS_REC):
    if libc.mount(os.fsencode(source), os.fsencode(target), kind.encode(), ctypes.c_ulong(flags), None):
        raise OSError(ctypes.get_errno(), f"cannot mount {source} on {target}")


def cover(folder, own):
    """The checkout, the tools and the build under test stay in sight, even if they lie in that folder."""
    named = [path for name in PATH_VARIABLES for path in os.environ.get(name, "").split(":")]
    needed = [Path(it).resolve() for it in (__file__, sys.executable, *named)]
    for name in {it.relative_to(folder).parts[0] for it in needed if folder in it.parents and it.exists()}:
        (own / name).mkdir()
        mount(folder / name, own / name)
    mount(own, folder)


def make_home():
    """Holdfast also searches the home that the account names, which may be large."""
    os.mkdir(HOME, 0o700)
    accounts = [line.split(":") for line in Path("/etc/passwd").read_text().splitlines()]
    for fields in accounts:
        if fields[2:3] == [str(os.geteuid())]:
            fields[5] = HOME
    Path("/run/passwd").write_text("".join(":".join(fields) + "\n" for fields in accounts))
    mount("/run/passwd", "/etc/passwd")


def furnish(scratch):
    # The scratch folder itself goes out of sight if it lies in one of those that are covered.
    handle = os.open(scratch, os.O_PATH)
    for folder, mode in OWN_FOLDERS.items():
        own = Path(f"/proc/self/fd/{handle}{folder}")
        own.mkdir(parents=True)
        own.chmod(mode)
        cover(Path(folder), own)
    os.close(handle)
    mount("shm", "/dev/shm", "tmpfs", 0)
    make_home()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True, env={"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"})
    # A user other than root needed capabilities for all that, which the test must not have.
    libc.prctl(PR_CAP_AMBIENT, *map(ctypes.c_ulong, (PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0)))


def interrupt_when_told(pid):
    os.read(0, 1)
    os.kill(pid, signal.SIGINT)
    time.sleep(SECONDS_TO_CLEAN_UP)
    os.kill(pid, signal.SIGKILL)


def main(scratch, *command):
    os.setsid()
    furnish(scratch)
    # A shell starts its background commands with some signals ignored, and the test would inherit that.
    for number in signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM:
        signal.signal(number, signal.SIG_DFL)
    env = {name: value for name, value in os.environ.items() if not name.startswith(("XDG_", "TMPDIR", "HOLDFAST_STATE_DIR"))}
    test = subprocess.Popen(command, env=env | {"HOME": HOME}, stdin=subprocess.DEVNULL, process_group=0)
    threading.Thread(target=interrupt_when_told, args=[test.pid], daemon=True).start()
    while (ended := os.wait())[0] != test.pid:
        pass
    # The CPU time of a process counts only once it is collected.
    with contextlib.suppress(ProcessLookupError, ChildProcessError):
        while True:
            os.kill(-1, signal.SIGKILL)
            os.wait()
    code = os.waitstatus_to_exitcode(ended[1])
    return code if code >= 0 else 128 - code


if __name__ == "__main__":
    if os.getpid() != 1:
        sys.exit("init.py ends every process that it sees, so it runs only as the first process of a PID namespace")
    sys.exit(main(*sys.argv[1:]))
