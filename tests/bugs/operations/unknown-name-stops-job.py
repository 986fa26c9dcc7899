#!/usr/bin/env python3
# Bug O153.
"""An agent advertises a name that the other agents know, and the launcher does not. A job with a rank there must still run."""
from lab import check, main, until
from rig import HOLDFAST, expected


def scenario(lab):
    hosts = lab.folder / "hosts"
    hosts.write_text(f"127.0.0.1 localhost\n{lab.net}.1 head.invalid\n")
    lab.env["HOLDFAST_POOL"] = ",".join(f"{lab.net}.{number}:7400" for number in (2, 3))
    lab.holdfast = "unshare"
    for number in 1, 2, 3:
        lab.start("--mount", "--map-root-user", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts, HOLDFAST, "agent",
                  "--name", f"m{number}", "--listen", f"{lab.net}.{number}:7400", "--join", lab.env["HOLDFAST_POOL"], "--memory", "2G",
                  "--data-dir", lab.folder / f"m{number}", "--slots", 1, *["--advertise", "head.invalid:7400"] * (number == 1))
    lab.holdfast = HOLDFAST
    until("init", lambda: lab.start("init").process.wait() == 0)
    lab.await_machines(3)
    check(lab.start("run", "-n", 3, lab.build("ticker"), 10, 0).ends().printed() == expected(3, 10), "stdout is wrong")


main(scenario)
