"""The tests that are written in Rust: those of the crates, and the suites in tests/tests."""
import json
import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from . import ROOT
from .processes import run_isolated
from .results import Result, Verdict
from .schedule import Test

SECONDS_MAX = 1800
# It times what a reader would wait for on a computer of their own, and busy cores slow a virtual machine's other cores.
TUTORIAL = "tests/commands::documents::the_tutorial_works_from_start_to_end"
# These bound the times of elections and transfers, which wait for all that others write to the disk. The last measures idle time.
TIMED = ("coordinators/cluster_log", "net/plain", "net/encrypted",
         "tests/system::placement::a_slow_machine_lends_ranks_to_a_spare_and_has_them_back_when_that_is_lost")
# Each test of these binaries is queued by itself. Any other binary gets a lane, since some of its tests may assert a time.
SPLIT = "tests/", "sim/simulator"


@dataclass
class RustTest(Test):
    name: str
    command: list[str]
    folder: Path
    is_ignored: bool = False

    @property
    def needs_idle_machine(self):
        return self.name == TUTORIAL

    @property
    def is_timed(self):
        return self.name in TIMED

    @property
    def needs_idle_cores(self):
        return not self.name.startswith(("sim/", "tests/tidy"))

    needs_quiet_disk = needs_idle_cores

    @property
    def only_computes(self):
        return not self.needs_idle_cores

    def run(self, cores):
        run = run_isolated(self.command, cores, SECONDS_MAX, self.folder, keeps_remains=True)
        return Result(self, Verdict.FAILED if run.code != 0 else Verdict.SKIPPED if self.is_ignored else Verdict.PASSED, run)


def command_of(artifact):
    if artifact["target"]["kind"] != ["proc-macro"]:
        return [artifact["executable"]]
    # Only such a test is linked against the compiler's shared libraries.
    libraries = subprocess.check_output(["rustc", "--print", "target-libdir"], text=True).strip()
    return ["env", f"LD_LIBRARY_PATH={libraries}", artifact["executable"]]


def listed(command, *options):
    text = subprocess.check_output([*command, "--list", "--format=terse", *options], text=True)
    return [line.removesuffix(": test") for line in text.splitlines() if line.endswith(": test")]


def tests_in(artifact):
    command, folder, target = command_of(artifact), Path(artifact["manifest_path"]).parent, artifact["target"]
    name = folder.name + "/" + {"test": target["name"], "bin": "bin"}.get(target["kind"][0], "lib")
    ignored, is_split = listed(command, "--ignored"), name.startswith(SPLIT)
    if not is_split:
        yield RustTest(name, command, folder)
    for test in listed(command) if is_split else ignored:
        yield RustTest(f"{name}::{test}", [*command, "--exact", test], folder, test in ignored)


def prepare():
    answers = ROOT / "build/oracle-answers"
    shutil.rmtree(answers, ignore_errors=True)
    answers.mkdir()
    os.environ["ORACLE_ANSWERS"] = str(answers)
    # A test that calls cargo has another home.
    os.environ.setdefault("CARGO_HOME", str(Path.home() / ".cargo"))
    os.environ.setdefault("RUSTUP_HOME", str(Path.home() / ".rustup"))


def find():
    """Reads what cargo said when the Makefile built the binaries."""
    for message in map(json.loads, (ROOT / "build/test-binaries.json").read_text().splitlines()):
        if message["reason"] == "compiler-artifact" and message["profile"]["test"]:
            yield from tests_in(message)
