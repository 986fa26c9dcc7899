#!/usr/bin/python3
"""Runs packaged codes on their own MPI, on a pool, and on a pool that loses two machines, and compares the results.

codes.toml says how each is installed and run. This prints the rows of the table in docs/real-codes.md.
"""

import argparse
import hashlib
import json
import re
import shlex
import shutil
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

from pool import Failure, Pool

HERE = Path(__file__).resolve().parent
NUMBER = re.compile(r"(?<![\w.])[-+]?(?:\d+\.?\d*(?:e[-+]?\d+)?|nan\b|inf\b)", re.IGNORECASE)
# Stock MPIs get shared memory, and the cores that this process has.
STOCK = {
    "UCX_TLS": "self,sm", "OMPI_MCA_pml": "ob1", "OMPI_MCA_osc": "^ucx", "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1", "OMPI_MCA_hwloc_base_binding_policy": "none", "PRTE_MCA_hwloc_default_binding_policy": "none",
}


@dataclass
class Code:
    name: str
    package: str
    command: str
    numbers: str
    environment: str = ""
    inputs: str = ""
    prepare: str = ""
    files: str = ""
    mpiexec: str = "mpiexec"
    ranks: int = 4
    tolerance: float = 1e-9
    varies: bool = False


@dataclass
class Result:
    seconds: float
    numbers: list[float]
    digests: dict[str, str]


def install(prefix: Path, packages: dict[str, list[str]]) -> None:
    if not (prefix / "ready").exists():
        subprocess.run(["micromamba", "create", "-qy", "-p", prefix, "-c", "conda-forge", *packages["conda"]], check=True)
        if "pip" in packages:
            subprocess.run([prefix / "bin/pip", "install", "--quiet", *packages["pip"]], check=True)
        (prefix / "ready").touch()


def version(package: str, prefix: Path | None) -> str:
    if not prefix:
        return subprocess.check_output(["dpkg-query", "-Wf", "${source:Upstream-Version}", package], text=True)
    if record := next(prefix.glob(f"conda-meta/{package}-[0-9]*.json"), None):
        return str(json.loads(record.read_text())["version"])
    return next(prefix.glob(f"lib/*/site-packages/{package}-*.dist-info")).stem.split("-")[1]


class Trial:
    def __init__(self, code: Code, prefix: Path | None, folder: Path) -> None:
        self.code, self.folder = code, folder
        self.variables = {"PATH": "/usr/bin:/bin", "OMP_NUM_THREADS": str(4 // code.ranks), "OPENBLAS_NUM_THREADS": "1"}
        shutil.rmtree(folder, ignore_errors=True)
        shutil.copytree(HERE / (code.inputs or code.name), folder / "inputs")
        if prefix:
            self.variables |= {"PATH": f"{prefix}/bin:/usr/bin:/bin", "CONDA_PREFIX": str(prefix), "MPICH_CC": "/usr/bin/gcc"}
            listing = self.shell("for it in $CONDA_PREFIX/etc/conda/activate.d/*.sh; do . $it >&2; done; env -0", "inputs")
            activated = dict(entry.split("=", 1) for entry in listing.split("\0") if entry)
            self.variables = {name: value for name, value in activated.items() if name not in ("PWD", "_")}
        self.shell(code.prepare, "inputs")

    def shell(self, command: str, run: str) -> str:
        place = self.folder / run
        done = subprocess.run(["bash", "-c", command], cwd=place, env=self.variables, capture_output=True, text=True, check=False)
        if done.returncode:
            raise Failure(f"`{command}` failed in {place}: {done.stderr[-300:]}")
        return done.stdout

    def begin(self, run: str) -> tuple[Path, dict[str, str]]:
        """Each run has an empty home folder, so that it compiles what a first run does."""
        home = self.folder / f"{run}-home"
        home.mkdir()
        return shutil.copytree(self.folder / "inputs", self.folder / run), self.variables | {"HOME": str(home)}

    def result(self, run: str, seconds: float) -> Result:
        numbers = [float(it) for it in NUMBER.findall(self.shell(self.code.numbers, run))]
        files = [path for pattern in self.code.files.split() for path in (self.folder / run).glob(pattern)]
        if not numbers or len(files) < len(self.code.files.split()):
            raise Failure(f"the {run} run has left no results")
        digests = {str(it.relative_to(self.folder / run)): hashlib.sha256(it.read_bytes()).hexdigest() for it in files}
        return Result(seconds, numbers, digests)

    def words(self) -> list[str]:
        return ["-n", str(self.code.ranks), *shlex.split(self.code.command)]

    def on_stock(self, run: str) -> Result:
        (place, variables), began = self.begin(run), time.monotonic()
        with open(place / "stdout", "w") as out, open(place / "stderr", "w") as err:
            command = ["timeout", "300", self.code.mpiexec, *self.words()]
            if subprocess.call(command, cwd=place, env=variables | STOCK, stdin=subprocess.DEVNULL, stdout=out, stderr=err):
                raise Failure("it fails on its own MPI")
        return self.result(run, time.monotonic() - began)

    def judge(self, interval: str) -> str:
        stock = self.on_stock("stock")
        words = ["--checkpoint-every", interval, *self.words()]
        with Pool(self.folder / "pool") as pool:
            job = pool.run(words, *self.begin("undisturbed"))
            calm = self.result("undisturbed", job.finish())
        early, apart = 0.75 * job.seconds_without_checkpoint(), distance(stock, calm)
        # A checkpoint may come sooner than it did. That run must be right too, and another has its loss earlier.
        for attempt in range(4):
            with Pool(self.folder / f"pool{attempt}") as pool:
                job = pool.run(words, *self.begin(f"disturbed{attempt}"))
                was_early = pool.lose_two_machines(job, self.code.ranks - 1, early / 2**attempt)
                disturbed = self.result(f"disturbed{attempt}", job.finish())
            if not self.code.varies and (disturbed.numbers, disturbed.digests) != (calm.numbers, calm.digests):
                raise Failure("WRONG: the losses have changed the results")
            apart = max(apart, distance(stock, disturbed))
            if was_early:
                break
        else:
            raise Failure("no loss came before the first checkpoint")
        if apart > self.code.tolerance:
            raise Failure(f"WRONG: the results are {apart:.0e} from those on its own MPI")
        verdict = f"varies, by {distance(stock, self.on_stock('stock-again')):.1g} on stock" if self.code.varies else "same"
        return f"{verdict} | {apart:.1g} | {stock.seconds:.1f} | {calm.seconds:.1f} | {disturbed.seconds:.1f}"


def distance(one: Result, other: Result) -> float:
    """The largest relative difference."""
    apart = [abs(a - b) / max(abs(a), abs(b)) for a, b in zip(one.numbers, other.numbers, strict=False) if a != b]
    is_comparable = len(one.numbers) == len(other.numbers) and all(it <= 2 for it in apart)
    return max(apart, default=0) if is_comparable else float("inf")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="of codes; all by default")
    parser.add_argument("--folder", type=Path, default=HERE.parent.parent / "build/codes", help="for 8 GB of packages, and the runs")
    parser.add_argument("--list", type=Path, default=HERE / "codes.toml", help="a file with codes of your own")
    parser.add_argument("--checkpoint-every", default="3s", help="the first loss comes at three quarters of this")
    options = parser.parse_args()
    listed, folder, failures = tomllib.loads(options.list.read_text()), options.folder.resolve(), 0
    if unknown := set(options.names) - set(listed["codes"]):
        parser.error(f"no such code: {', '.join(unknown)}; there are {', '.join(listed['codes'])}")
    for name in options.names or listed["codes"]:
        code = Code(name, **listed["codes"][name])
        if prefix := folder / "envs" / code.environment if code.environment else None:
            install(prefix, listed["environments"][code.environment])
        try:
            row = Trial(code, prefix, folder / "runs" / name).judge(options.checkpoint_every)
            shutil.rmtree(folder / "runs" / name)
        except Failure as failure:
            row, failures = f"**{failure}** See {folder}/runs/{name}.", failures + 1
        print(f"| {name} | {version(code.package, prefix)} | {row} |", flush=True)
    return min(failures, 1)


if __name__ == "__main__":
    sys.exit(main())
