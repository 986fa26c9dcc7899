"""The scripts of the bugs. tests/bugs/README.md has their rules."""
import os
import re
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from . import ROOT
from .processes import run_isolated
from .results import Result, Verdict
from .schedule import Test

FOLDER = ROOT / "tests/bugs"
HEADER = re.compile(r"#!.*\n# Bug ([A-Z]\d+)\.( Expected to fail\.)?\n(?:# Needs (idle cores|an idle machine|the whole disk)\b)?")
SECONDS_MAX = 900
HOLDS, SHOWS, SKIPPED = 0, 1, 77


@dataclass
class Script(Test):
    path: Path
    bug: str
    is_open: bool
    needs_idle_cores: bool
    needs_idle_machine: bool
    needs_whole_disk: bool

    @property
    def name(self):
        return str(self.path.relative_to(FOLDER))

    def __str__(self):
        return f"{self.bug} {self.name}"

    def run(self, cores):
        run = run_isolated([self.path], cores, SECONDS_MAX)
        # Python also exits with 1 when a script itself fails.
        code = None if run.code == SHOWS and f'File "{ROOT / "tests"}' in run.output else run.code
        return Result(self, self.verdict(code), run)

    def verdict(self, code):
        if code == SKIPPED:
            return Verdict.SKIPPED
        if self.is_open:
            return {SHOWS: Verdict.SHOWED, HOLDS: Verdict.DID_NOT_SHOW}.get(code, Verdict.COULD_NOT_TELL)
        return Verdict.PASSED if code == HOLDS else Verdict.FAILED


def find():
    for path in sorted(FOLDER.glob("*/*")):
        if path.suffix in (".py", ".sh") and (header := HEADER.match(path.read_text())):
            yield Script(path, header[1], is_open=bool(header[2]), needs_idle_cores=bool(header[3]),
                         needs_idle_machine=header[3] == "an idle machine", needs_whole_disk=header[3] == "the whole disk")


def prepare(scripts):
    """Builds the simulator's scenarios once, and outside the namespaces, where cargo has its home and the network."""
    os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
    if any("/simulate.sh" in it.path.read_text() for it in scripts):
        subprocess.run(["make", "--silent", "scenarios"], cwd=ROOT, check=True)
        os.environ["SCENARIOS"] = str(ROOT / "target/scenarios/release/scenarios")


def summary(results):
    count = Counter(it.verdict for it in results)
    return (f"of the open bugs' scripts, {count[Verdict.SHOWED]} failed as expected, {count[Verdict.DID_NOT_SHOW]} did not show "
            f"their bug, and {count[Verdict.COULD_NOT_TELL]} could not tell\n"
            f"bugs: {count[Verdict.PASSED]} passed, {count[Verdict.FAILED]} failed, {count[Verdict.SKIPPED]} skipped")
