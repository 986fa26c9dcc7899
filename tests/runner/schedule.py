"""One queue for all cores. They are divided into lanes, and a test runs on all cores of one lane."""
import os
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import dataclass
from enum import Enum

from . import durations, processes

LANE_WIDTH = 4
# Tests mostly wait, but they work in bursts and have deadlines, so each is given more than it uses on average.
CORES_MIN, HEADROOM = 2, 1.25
# A test that has taken this long, or this much CPU time, is costly: a neighbour's burst could use up its slack.
COSTLY = durations.Duration(seconds=40, cpu_seconds=25)


class Stage(Enum):
    """Tests start in this order, and the longest of each stage first. A stage ends before the next begins, unless that is in `OVERLAPPING`."""

    ALONE = "tests that need the machine to be idle"
    TIMED = "tests that bound a time, beside their like"
    # A machine of their pools is given up after 0.8 s of silence, so they run before the scripts load the disk.
    QUIET_DISK = "tests that need idle cores and a quiet disk"
    # Among narrow ones, these would wait for room until the end.
    WIDE = "scripts that have a lane each"
    NARROW = "scripts that share a lane"
    # Every sync waits for all that is being written to the file system, so no test with a deadline runs beside these.
    HEAVY_WRITERS = "scripts that write gigabytes, one at a time, and tests that only compute"
    # Some fill memory or disks, or stall for minutes.
    OPEN = "scripts of open bugs"


OVERLAPPING = Stage.WIDE, Stage.NARROW


class Test:
    """A subclass has `name`, and `run(cores)`, which gives a Result."""

    needs_idle_machine = False
    is_timed = False
    needs_quiet_disk = False
    needs_idle_cores = False
    needs_whole_disk = False
    only_computes = False
    is_open = False

    def __str__(self):
        return self.name

    def share(self):
        """The part of a lane that it takes."""
        seconds, cpu_seconds = durations.of(self.name)
        is_costly = seconds >= COSTLY.seconds or cpu_seconds >= COSTLY.cpu_seconds
        cores = max(CORES_MIN, HEADROOM * cpu_seconds / max(seconds, 1))
        return 1 if self.needs_idle_cores or is_costly else min(1, cores / LANE_WIDTH)

    def stage(self):
        if self.is_open:
            return Stage.OPEN
        if self.needs_idle_machine:
            return Stage.ALONE
        if self.is_timed:
            return Stage.TIMED
        if self.needs_quiet_disk:
            return Stage.QUIET_DISK
        if self.needs_whole_disk or self.only_computes:
            return Stage.HEAVY_WRITERS
        return Stage.WIDE if self.share() > 0.5 else Stage.NARROW


@dataclass
class Lane:
    cores: list[int]
    tests: list[Test]

    def room(self):
        return 1 - sum(test.share() for test in self.tests)


class Machine:
    def __init__(self, threads):
        cores = sorted(os.sched_getaffinity(0))
        starts = range(0, max(1, len(cores) - LANE_WIDTH + 1), LANE_WIDTH)
        self.lanes = [Lane(cores[start:start + LANE_WIDTH], []) for start in starts]
        self.threads, self.running = threads, {}

    def start_one_of(self, tests):
        """Starts the first that there is room for, and returns it."""
        running, stage = [test for test, _ in self.running.values()], tests[0].stage()
        stages = {test.stage() for test in running}
        if Stage.ALONE in stages or (stages - {stage} and (Stage.TIMED in stages or stage not in OVERLAPPING)):
            return None
        if any(test.needs_whole_disk for test in running):
            tests = [it for it in tests if not it.needs_whole_disk]
        lane = max(self.lanes, key=Lane.room)
        room = lane.room()
        if test := next((it for it in tests if it.share() <= room), None):
            lane.tests.append(test)
            self.running[self.threads.submit(test.run, lane.cores)] = test, lane
        return test

    def next_results(self):
        for ended in wait(self.running, return_when=FIRST_COMPLETED).done:
            test, lane = self.running.pop(ended)
            lane.tests.remove(test)
            yield ended.result()


def run_all(tests):
    """Yields each test's result as it ends."""
    longest_first = sorted(tests, key=lambda it: (it.needs_whole_disk, durations.of(it.name).seconds), reverse=True)
    with ThreadPoolExecutor(len(tests)) as threads, processes.interrupted_afterwards():
        machine = Machine(threads)
        for stage in Stage:
            waiting = [it for it in longest_first if it.stage() == stage]
            while waiting:
                if test := machine.start_one_of(waiting):
                    waiting.remove(test)
                else:
                    yield from machine.next_results()
        while machine.running:
            yield from machine.next_results()
