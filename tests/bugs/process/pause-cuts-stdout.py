#!/usr/bin/env python3
# Bug R7.
"""A pause for want of machines must not cost any stdout. A slow reader keeps the rank in its write, so that the pause lands there.
The launcher does not sync, or the 37,000 syncs for this much output to a pipe would make this a test of the disk."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
RIGHT = 1500000 * 100 + len("end of table\n")


def run(folder, name, pool, pauses):
    cwd, events = fresh(folder, name), folder / f"{name}.events"
    launcher = subprocess.Popen(
        [HOLDFAST, "run", "--pool", pool.addresses(), "--events", events, "--quiet", "-n", "1", "--min-machines", "4",
         "--log-budget", "16M", "--log-disk", "16M", "--sync-files", "never", PYTHON, "-u", HERE / "prints_table.py"],
        cwd=cwd, env=pool.env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, start_new_session=True)
    cleanups.append(lambda: stop(launcher))
    signal.signal(signal.SIGALRM, lambda *_: stop(launcher))
    signal.alarm(70)
    count = len(launcher.stdout.read(100))
    time.sleep(3)
    if pauses:
        home = next(it["machine"] for it in map(json.loads, events.read_text().splitlines()) if it["event"] == "started")
        pool.crash([name for name in pool.agents if name != home][-1])
        wait_for("the pause", lambda: "needs 4" in events.read_text())
        time.sleep(1)
        pool.add()
    while piece := launcher.stdout.read(1 << 20):
        count += len(piece)
    signal.alarm(0)
    return launcher.wait(), count


def test(folder):
    pool = Pool(folder, machines=4, slots=1)
    if (calm := run(folder, "calm", pool, False)) != (0, RIGHT):
        raise CannotRun(f"with a slow reader and no pause, the exit code and bytes were {calm}")
    code, count = run(folder, "paused", pool, True)
    return (code, count) == (0, RIGHT), f"after a pause: exit code {code}, and {count} of {RIGHT} bytes on stdout"


main(test)
