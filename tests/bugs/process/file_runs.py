"""Runs the programs of file_plans.py, and compares Holdfast's results with those of stock MPICH."""
import itertools
import os
import select
import subprocess
import zlib
from collections import Counter
from contextlib import suppress

from file_plans import OUTSIDE, Plan, prepare
from harness import HERE, CannotRun, Job, Pool, build, fresh, stop, wait_for

# The known issues M12 and A12. What such a job has printed must still be right.
KNOWN_STOPS = [("kill", "must run a child process again", 69), ("attach", "is not the file or folder that a rank was using", 1),
               ("attach", "has a file open, but cannot open", 1)]


def files_in(top):
    def describe(path):
        contents = os.readlink(path) if path.is_symlink() else path.is_file() and zlib.crc32(path.read_bytes())
        return oct(path.lstat().st_mode), contents
    return {name: describe(path) for path in top.rglob("*") if not (name := str(path.relative_to(top))).startswith(".")}


class Run:
    """One run of a plan, beside the process outside the job."""

    def __init__(self, cwd, plan, programs, pool=None, faults=(), every="600s"):
        self.plan, self.pool, self.story, self.outside_lines = plan, pool, [], []
        (ranks, self.caller), self.drain = programs, None
        (text := cwd.with_suffix(".plan")).write_text(str(plan))
        command = [ranks, text, self.caller]
        if plan.has_script:
            (script := cwd.with_suffix(".sh")).write_text(self.script(cwd, command))
            command = ["sh", script]
        options = ["--checkpoint-every", every] if faults else []
        self.job = Job(prepare(cwd), "-n", plan.ranks, *options, *command, pool=pool, stock=not pool)
        with subprocess.Popen([self.caller, cwd], cwd=cwd, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as outsider:
            try:
                self.follow(outsider, iter(faults))
                self.job.wait(40)
            except CannotRun as problem:
                self.story.append(str(problem)[:80])
            finally:
                outsider.kill()
        self.code = self.job.wait(0)
        stop(self.job.process)
        for accepted in self.job.events("accepted")[:self.code != 0]:
            pool.ask("cancel", accepted["job"])
        if self.drain:
            self.drain.wait(60)
        lines = self.job.stdout.splitlines() + self.outside_lines
        self.lines, self.files = sorted((int(line.split()[0]), line.partition(" ")[2]) for line in lines), files_in(cwd)

    def script(self, cwd, command):
        before, after = ("".join(f"test $PMI_RANK != 0 || echo {it.number} \"$({self.caller} {cwd} '{it.call}')\"\n"
                                 for it in self.plan.of(part)) for part in ("before", "after"))
        return f"{before}{' '.join(map(str, command))} || exit\n{after}"

    def follow(self, outsider, faults):
        for step in self.plan.of(OUTSIDE):
            if step.actor == "pause":
                self.disturb(next(faults, None), int(step.call.split()[0]))
            elif step.actor == "await-line":
                line = step.call.split()[0]
                self.job.until(f"line {line}", lambda line=line: f"\n{line} " in "\n" + self.job.stdout, every=0.0003)
            else:
                outsider.stdin.write(f"{step.call}\n".encode())
                self.job.until(f"step {step.number}", lambda: select.select([outsider.stdout], [], [], 1)[0])
                self.outside_lines.append(f"{step.number} {outsider.stdout.read(4096).decode()[:-1]}")

    def disturb(self, fault, rank):
        if not fault:
            return
        job = self.job
        self.story.append(fault if fault == "attach" else f"{fault} {rank}")
        if fault == "kill":
            # It may be moving just now. If the job has stopped, the next wait tells.
            with suppress(*[CannotRun, ProcessLookupError] if self.drain else []):
                job.kill_rank(rank)
        elif fault == "attach":
            count = len(job.events("accepted"))
            job.until_event("accepted"), job.process.kill(), job.attach(self.pool, waits=False)
            job.until("the job is taken over", lambda: len(job.events("accepted")) > max(count, 1))
        elif not self.drain:
            self.pool.add()
            self.drain = self.pool.drain(job.where(rank)["machine"])
            # A rank stays while it has a child.
            with suppress(CannotRun):
                wait_for("the move", lambda: job.events("moved"), 3)

    def difference(self, right):
        """From the `right` run, in words. A run that has stopped may lack lines."""
        answers = dict(right.lines)
        for number, answer in self.lines:
            if answer != answers.get(number):
                return f"{self.plan.steps[number]} gave {answer!r} for {answers.get(number)!r}"
        if self.code != 0:
            return None if self.has_rightly_stopped() else f"code {self.code}: {self.job.last_words()}"
        if self.lines != right.lines:
            return f"lines are lost or doubled: {(Counter(right.lines) - Counter(self.lines)) + (Counter(self.lines) - Counter(right.lines))}"
        return self.files != right.files and f"the files differ: {sorted(self.files.items() ^ right.files.items(), key=str)}"

    def has_rightly_stopped(self):
        story = " ".join(self.story)
        return any(self.code == code and fault in story and words in self.job.stderr for fault, words, code in KNOWN_STOPS)


def build_programs(folder):
    programs = [build(folder, "file_ranks.c", "-pthread"), folder / "bin/caller"]
    subprocess.run(["cc", "-O1", "-o", programs[1], HERE / "file_caller.c"], check=True)
    return programs


def on_stock(top, plan, programs):
    right = Run(fresh(top, "stock"), plan, programs)
    if right.code != 0:
        raise CannotRun(f"{top.name} fails on stock MPICH: {right.story} {right.job.stderr}")
    return right


def agree(folder, *texts, may_stop=False, fault="kill"):
    """A test that these plans, as `Plan.parse` takes them, have the right results. Each pause brings that `fault`."""
    programs, pool, wrong = build_programs(folder), Pool(folder, 3, 1), []
    for index, plan in enumerate(map(Plan.parse, texts)):
        top = fresh(folder, f"plan{index}")
        run = Run(fresh(top, "job"), plan, programs, pool, itertools.repeat(fault))
        wrong.append(run.difference(on_stock(top, plan, programs)) or run.code and not may_stop and run.job.last_words())
    return not any(wrong), "; ".join(filter(None, wrong)) or "each call gave what it does under stock MPICH"
