"""How long each test took in an earlier run, which decides when it starts and how many others share its cores."""
import re
from functools import cache
from typing import NamedTuple

from . import ROOT

FILE = ROOT / "tests/durations.tsv"
# A result's first line in a log.
LINE = re.compile(r"(\S+) \(([\d.]+) s, ([\d.]+) s of CPU\):")


class Duration(NamedTuple):
    seconds: float
    cpu_seconds: float


# A new test starts early, and gets a core.
UNKNOWN = Duration(300, 240)


@cache
def recorded():
    rows = (line.split("\t") for line in FILE.read_text().splitlines() if not line.startswith("#"))
    return {name: Duration(float(seconds), float(cpu_seconds)) for name, seconds, cpu_seconds in rows}


def of(name):
    return recorded().get(name, UNKNOWN)


def record(logs):
    """Of several runs of a test, the longest counts."""
    found = {}
    for log in logs:
        for name, *seconds in LINE.findall(log.read_text(errors="replace")):
            found[name] = max(found.get(name, ()), tuple(map(float, seconds)))
    rows = (f"{name}\t{seconds}\t{cpu_seconds}\n" for name, (seconds, cpu_seconds) in sorted(found.items()))
    FILE.write_text("# Test, seconds, and seconds of CPU. `tests/run.py --record LOG` writes this.\n" + "".join(rows))
