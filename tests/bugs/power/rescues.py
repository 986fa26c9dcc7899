#!/usr/bin/env -S python3 -B
# Bug A1.
"""A job makes random file calls, by ranks, commands and children, while another program delivers, appends and removes beside
it. Its launchers are killed or lose power, and it is attached or restarted. The files must end as those of an undisturbed run,
a refusal must have a cause and change nothing, and no byte of the other program's may go.

The arguments are seeds. A seed decides the calls and the faults, but not their timing.
"""
import os
import random
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import powercut as pc

STEPS, INPUTS, FAULTS = 240, 6, 3
NAMES = ["a", "b", "c", "d", "out/e", "out/f"]
COMMANDS = ["echo {step} > {one}", "echo {step} >> {one}", "cp {one} {other}", "mv {one} {other}", "rm {one}", "sed -i s/1/2/ {one}"]


def plan(dice, calls):
    for step in range(STEPS):
        call, (one, other) = dice.choice(calls), dice.sample(NAMES, 2)
        command = dice.choice(COMMANDS).format(step=step, one=one, other=other) + " 2>/dev/null"
        rest = {"r": other, "l": other, "s": command, "c": command}.get(call, f"step{step}")
        if step % (STEPS // INPUTS) == 20:
            call, one = "t", f"input{step // (STEPS // INPUTS)}"
        elif step % 50 == 49:
            call, one, rest = "d", "out", f"out{step}"
        yield f"{dice.randrange(2)} {call} {one} {rest}\n"


def contents(top, hidden=False):
    paths = (it for it in top.rglob("*") if hidden or not str(it.relative_to(top)).startswith("."))
    return {str(it.relative_to(top)): pc.read(it) for it in paths if it.is_file()}


def is_in_use(folder):
    found = subprocess.run(["find", "/proc", "-maxdepth", "2", "-name", "cwd", "-lname", folder], capture_output=True, check=False)
    return bool(found.stdout)


def prepare(folder):
    (folder / "out").mkdir(parents=True)
    for name in "log", "a", "out/e":
        (folder / name).write_text("old\n")


class Stranger:
    """The other program. All that it writes is synced. Unless it `shares` the job's log and folders, it only delivers inputs."""

    def __init__(self, folder, dice, shares):
        self.folder, self.dice, self.shares, self.delivered, self.written = folder, dice, shares, 0, []

    def put(self, name, text):
        parent = os.open((self.folder / name).parent, os.O_RDONLY)
        file = os.open(os.path.basename(name), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644, dir_fd=parent)
        os.write(file, text.encode())
        for it in file, parent:
            os.fsync(it), os.close(it)

    def deliver(self):
        self.put(".draft", f"value{self.delivered}\n")
        (self.folder / ".draft").rename(self.folder / f"input{self.delivered}")
        self.put(".scratch", "x"), (self.folder / ".scratch").unlink()
        self.delivered += 1

    def act(self):
        if self.delivered < INPUTS and pc.read(self.folder / "taken").count(b"\n") >= self.delivered:
            self.deliver()
        if self.shares and self.dice.random() < 0.3:
            text = f"theirs{len(self.written)}\n"
            try:
                self.put(self.dice.choice(["log", f"out/{text.strip()}"]), text)
                self.written.append(text.encode())
            except FileNotFoundError:
                pass

    def beside(self, launcher, seconds):
        end = time.time() + seconds
        while time.time() < end and launcher.wait(0.05) is None:
            self.act()


class Case:
    def __init__(self, lab, seed):
        self.lab, self.dice, self.story = lab, random.Random(seed), []
        self.is_local, shares, self.loses_power = (bool(seed >> bit & 1) for bit in range(3))
        # A child on a surviving machine would see the launcher's disk fail, which no network file system shows it.
        helpers = self.dice.choice(["", "ss", "sc" if self.is_local or not self.loses_power else "s"])
        self.plan, self.archive = lab.folder / "bin/plan", lab.folder / f"archive{seed}"
        self.plan.write_text("".join(plan(self.dice, "aawxpgggurl" + helpers)))
        lab.job, lab.events_file = lab.job.with_name(f"job{seed}"), lab.folder / f"events{seed}"
        prepare(lab.job)
        self.stranger = Stranger(lab.job, self.dice, shares)
        self.causes = ["/log"] * shares + ["was running", "not all that"] * bool(helpers) + ["another program may"] * bool(helpers and self.loses_power)
        # The stranger's deliveries change the job's folder, in which a power cut can leave a new name in doubt.
        self.causes += ["was making"] * self.loses_power

    def expected(self, program):
        prepare(folder := self.lab.folder / "undisturbed")
        stranger = Stranger(folder, None, False)
        for _ in range(INPUTS):
            stranger.deliver()
        subprocess.run([self.lab.holdfast, "run", "-n", "2", "--protect", "none", program, self.plan, "0"], cwd=folder, env=self.lab.env,
                       stdin=subprocess.DEVNULL, capture_output=True, timeout=120, check=True)
        return (contents(folder), shutil.rmtree(folder))[0]

    def launch(self, verb, *words):
        """The launcher, once it has the job or has ended."""
        count = len(self.lab.events("accepted"))
        launcher = self.lab.launch(verb, *words, pool=not self.is_local)
        pc.wait_for(verb, lambda: len(self.lab.events("accepted")) > count or launcher.wait(0) is not None, 90)
        return launcher

    def rescue(self):
        """Tries the tools from the mildest on, and gives the launcher of the first that goes on."""
        tools = [["attach"], ["restart", self.archive], ["restart", "--force", self.archive]]
        for tool in tools[self.is_local or self.dice.random() < 0.3:]:
            if tool[0] == "restart" and not self.is_local:
                for job in self.lab.status()["jobs"]:
                    self.lab.ask("cancel", job["id"])
            time.sleep(0.2)  # for a command that has outlived its launcher
            pc.poll(lambda: not is_in_use(self.lab.job), 5 * self.is_local)
            before, launcher = contents(self.lab.job), self.launch(*tool)
            self.story.append(" ".join(tool[:-1] or tool))
            if launcher.wait(0) in (None, 0):
                return launcher
            words = launcher.stderr()
            print(launcher.last_words())
            self.story.append("refused" + " for a command" * ("not all that" in words))
            if contents(self.lab.job) != before or not any(cause in words for cause in self.causes):
                raise AssertionError(f"a refusal has no cause, or has changed files: {words}")
        raise AssertionError(f"not even --force goes on: {words}")

    def has_named_strangers_lines(self, launcher):
        """Whether the job has ended with 1 for a copy that does have lines of the other program's."""
        named = re.search(r"Put any such lines back from (\S+)\. All else is complete", launcher.stderr())
        return launcher.wait(0) == 1 and named and b"theirs" in Path(named[1]).read_bytes()

    def run(self, program):
        lab, expected = self.lab, self.expected(program)
        every = self.dice.choice(["300ms", "600s"])
        launcher = self.launch("run", "-n", 2, "--checkpoint-every", "300ms", "--archive", self.archive, "--archive-every", every, program, self.plan, 10000)
        while not lab.events("archived") and launcher.wait(0) is None:
            self.stranger.beside(launcher, 0.05)
        for _ in range(FAULTS):
            self.stranger.beside(launcher, self.dice.uniform(0.1, 0.9))
            # Without its last input the job cannot end, so no fault meets a finished one.
            if self.stranger.delivered == INPUTS or launcher.wait(0) is not None:
                break
            if self.dice.random() < 0.7:  # between a change and its commit
                path = self.dice.choice([lab.job, lab.job / "log", lab.job / "log"])
                last = path.stat().st_mtime_ns
                pc.poll(lambda path=path, last=last: path.stat().st_mtime_ns != last, 0.3, 0)
            if self.loses_power:
                lab.cut(lab.desk), lab.boot(lab.desk)
            else:
                launcher.process.kill(), launcher.process.wait()
            for _ in range(4):
                self.stranger.act()
            launcher = self.rescue()
        self.stranger.beside(launcher, 120)
        if launcher.wait(0) != 0 and not self.has_named_strangers_lines(launcher):
            raise AssertionError(f"code {launcher.wait(0)}: {launcher.stderr()}")
        everything = b"".join(contents(lab.job, hidden=True).values())
        if lost := [it for it in self.stranger.written if it not in everything]:
            raise AssertionError(f"the other program has lost {lost}")
        found = {name: text for name, text in contents(lab.job).items() if "theirs" not in name}
        found["log"] = b"".join(line for line in found["log"].splitlines(True) if not line.startswith(b"theirs"))
        wrong = {name: (found.get(name), expected.get(name)) for name in found | expected if found.get(name) != expected.get(name)}
        if wrong and "refused for a command" not in self.story:
            raise AssertionError(f"found and expected: {wrong}")
        shutil.rmtree(lab.job), shutil.rmtree(self.archive)


def test(lab):
    seeds, program = [int(it) for it in sys.argv[1:]] or [1, 2, 6, 7, 26], lab.compile("follower.c")
    disk = lab.job_on(lab.disk("work", owner=lab.desk))
    lab.start_pool(3, disks=False)
    for seed in seeds:
        case = Case(lab, seed)
        disk.sync()
        try:
            case.run(program)
        except AssertionError as error:
            return False, f"seed {seed}, after {case.story}: {error}"
        print(f"seed {seed}: {case.story}", flush=True)
    return True, f"{len(seeds)} jobs ended with the right files"


pc.main(test)
