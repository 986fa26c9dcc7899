"""A named pool of six machines on the loopback network, and its jobs."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

HOLDFAST = os.path.abspath(os.environ.get("HOLDFAST", Path(__file__).parent / "../../dist/bin/holdfast"))
MACHINES, PATIENCE = 6, 200


class Failure(Exception):
    pass


def until(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        if time.monotonic() > deadline:
            raise Failure(f"gave up waiting for {what}")
        time.sleep(0.05)


class Job:
    def __init__(self, words: list[str], folder: Path, variables: dict[str, str]) -> None:
        self.folder, self.log, self.began = folder, folder.with_suffix(".events"), time.monotonic()
        with open(folder / "stdout", "w") as out, open(folder / "stderr", "w") as err:
            command = [HOLDFAST, "run", "--events", str(self.log), *words]
            self.process = subprocess.Popen(command, cwd=folder, env=variables, stdin=subprocess.DEVNULL, stdout=out, stderr=err)

    def events(self, *kinds: str, rank: int | None = None) -> list[dict[str, Any]]:
        lines = self.log.read_text().split("\n")[:-1] if self.log.exists() else []
        return [it for it in map(json.loads, lines) if it["event"] in kinds and rank in (None, it.get("rank"))]

    def expect(self, kind: str, rank: int) -> dict[str, Any]:
        until(f"`{kind}` of rank {rank}", lambda: self.process.poll() is not None or self.events(kind, rank=rank))
        if not self.events(kind, rank=rank):
            self.finish()
            raise Failure(f"the job ended before `{kind}` of rank {rank}; give it more steps")
        return self.events(kind, rank=rank)[0]

    def finish(self) -> float:
        until(f"the {self.folder.name} run to end", lambda: self.process.poll() is not None)
        if self.process.returncode:
            last = (self.folder / "stderr").read_text(errors="replace").strip().rpartition("\n")[2]
            raise Failure(f"the {self.folder.name} run ended with code {self.process.returncode}: {last[:300]}")
        return time.monotonic() - self.began

    def seconds_without_checkpoint(self) -> float:
        end = min(it["time"] - it.get("seconds", 0) for it in self.events("saved", "finished"))
        return float(end - self.expect("started", 0)["time"])


class Pool:
    def __init__(self, folder: Path) -> None:
        self.folder, self.agents, self.jobs = folder, dict[str, subprocess.Popen[bytes]](), list[Job]()
        network = f"127.{random.randrange(1, 250)}.{random.randrange(250)}"
        self.addresses = {f"m{number}": f"{network}.{number + 1}:7400" for number in range(MACHINES)}
        self.variables = {"HOLDFAST_POOL": ",".join(self.addresses.values()), "HOLDFAST_TOKEN_FILE": str(folder / "token")}

    def __enter__(self) -> Self:
        self.folder.mkdir()
        (self.folder / "token").touch(0o600)
        (self.folder / "token").write_text(os.urandom(24).hex())
        variables = self.variables | {"HOME": str(self.folder), "PATH": os.defpath}

        def is_whole() -> bool:
            subprocess.run([HOLDFAST, "init"], env=variables, capture_output=True, check=False)
            status = subprocess.run([HOLDFAST, "status", "--json"], env=variables, capture_output=True, check=False).stdout
            return len(json.loads(status or "{}").get("machines", [])) == MACHINES

        with contextlib.ExitStack() as on_failure, open(self.folder / "agents.log", "w") as log:
            on_failure.push(self)
            for name, address in self.addresses.items():
                options = ["--name", name, "--listen", address, "--join", variables["HOLDFAST_POOL"], "--slots", "1", "--memory", "4G"]
                command = [HOLDFAST, "agent", *options, "--data-dir", str(self.folder / name)]
                self.agents[name] = subprocess.Popen(command, env=variables, stderr=log, start_new_session=True)
            until("the pool", is_whole)
            on_failure.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        for job in self.jobs:
            job.process.kill()
            job.process.wait()
        for name in list(self.agents):
            self.destroy(name)

    def run(self, words: list[str], folder: Path, variables: dict[str, str]) -> Job:
        self.jobs.append(Job(["--log-disk", "1G", *words], folder, variables | self.variables))
        return self.jobs[-1]

    def destroy(self, name: str) -> None:
        agent = self.agents.pop(name)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(agent.pid, signal.SIGKILL)
        agent.wait()
        shutil.rmtree(self.folder / name, ignore_errors=True)

    def lose_two_machines(self, job: Job, last_rank: int, early: float) -> bool:
        """Rank 0's so many seconds after its start, and the last rank's a second after that has a checkpoint.

        Says whether rank 0 had none yet."""
        time.sleep(max(0, job.expect("started", 0)["time"] + early - time.time()))
        checkpoint = self.lose(job, 0)
        job.expect("saved", last_rank)
        time.sleep(1)
        self.lose(job, last_rank)
        return checkpoint == 0

    def lose(self, job: Job, rank: int) -> int:
        """Returns the checkpoint from which the rank has replayed."""
        self.destroy(job.events("started", "restored", "moved", rank=rank)[-1]["machine"])
        job.expect("caught_up", rank)
        return int(job.expect("restored", rank)["checkpoint"])
