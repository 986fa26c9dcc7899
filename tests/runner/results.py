"""What became of a test, and its lines in the log."""
import re
from dataclasses import dataclass
from enum import StrEnum

from .processes import Run

LINES_OF_A_FAILURE = 80
LENGTH_OF_A_REASON = 400
# A Rust test's name, the place of its panic, and the message.
PANIC = re.compile(r"^thread '([^']*)'.* panicked at (\S+)\n((?:(?!stack backtrace|note: ).+\n)*)", re.MULTILINE)


class Verdict(StrEnum):
    PASSED = "passed"
    FAILED = "FAILED"
    SKIPPED = "skipped"
    # The rest are for the scripts of open bugs.
    SHOWED = "failed as expected"
    DID_NOT_SHOW = "did not show"
    COULD_NOT_TELL = "could not tell"


@dataclass
class Result:
    test: object
    verdict: Verdict
    run: Run

    def reason(self):
        """Why it failed, on one line: a Rust test's panics, or else the last that it said."""
        panics = [f"{place} {message}" if self.test.name.endswith(name) else f"{name} at {place} {message}"
                  for name, place, message in PANIC.findall(self.run.output)]
        last = [it for it in self.run.output.splitlines() if it.strip()][-3:]
        parts = panics if panics and self.run.code is not None else last
        return " | ".join(" ".join(it.split())[:LENGTH_OF_A_REASON] for it in parts)

    def __str__(self):
        lines = self.run.output.strip().splitlines() or [""]
        detail = "\n    ".join(["", *lines[-LINES_OF_A_FAILURE:]]) if self.verdict == Verdict.FAILED else " " + lines[-1][:200]
        return f"{self.verdict}: {self.test} ({self.run.seconds:.1f} s, {self.run.cpu_seconds:.1f} s of CPU):{detail}"
