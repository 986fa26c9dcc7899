"""The faults. None destroys more than two machines' copies, so a job must outlive each of them."""

import os
import signal
import time
from contextlib import suppress

from pool import LAUNCHER

# Long enough to see the job stand still after the 15 s in which it must pause.
OUTAGE = 19


class Faults:
    # What these faults need of the pool, the relay and `holdfast run`, and whether short jobs run beside them.
    POOL, MODE, OPTIONS, SHORT_JOBS = {}, "racing", [], True

    def __init__(self, pool, jobs, random, minimum):
        self.pool, self.jobs, self.random, self.minimum = pool, jobs, random, minimum
        self.all = [
            self.kill_one, self.kill_two, self.freeze, self.cut, self.cut_one_way, self.cut_a_pair, self.flap,
            self.kill_beside_a_zombie, self.drain, self.drain_and_kill, self.cut_the_launcher, self.kill_the_launcher,
            self.power_cut, self.power_cut_with_stale_disks, self.too_few_machines, self.no_majority,
            self.kill_a_rank, self.kill_beside_a_rotten_disk, self.strand_the_launcher,
        ]  # fmt: skip

    def say(self, what):
        with open(self.pool.folder / "faults", "a") as file:
            print(f"{time.time():.2f}", what, file=file)

    def pick(self, count):
        """The first has ranks, if any machine has."""
        status = self.pool.status()
        machines = self.random.sample(self.pool.machines, len(self.pool.machines))
        first = max(machines, key=lambda machine: bool(status.get(machine.name, {}).get("ranks")))
        picked = ([first] + [machine for machine in machines if machine is not first])[:count]
        self.say("  of " + " ".join(machine.name for machine in picked))
        return picked

    def linger(self, longest):
        time.sleep(self.random.uniform(0, longest))

    def conclude(self):
        """After the last fault, a suite asserts here that it has reached what it aims at."""

    def bring_back(self, machine, disks=("own", "old", "empty", "new")):
        disk = self.random.choice(disks)
        self.say(f"  {machine.name} returns with disk: {disk}")
        machine.power_on(disk)

    def kill(self, machines):
        for machine in machines:
            machine.power_off()
            self.linger(2.5)
        for machine in machines:
            self.bring_back(machine)

    def kill_one(self):
        self.kill(self.pick(1))

    def kill_two(self):
        self.kill(self.pick(2))

    def kill_a_rank(self):
        job = self.random.choice(self.jobs)
        event = [event for event in job.events() if "pid" in event][-1]
        with open(job.folder / "killed", "a") as file:
            print(event["rank"], event["epoch"], file=file)
        with suppress(ProcessLookupError):
            os.kill(event["pid"], signal.SIGKILL)

    def kill_beside_a_rotten_disk(self):
        machine, rotten = self.pick(2)
        for path in rotten.disk.rglob("*"):
            with suppress(OSError):
                if "seats" not in path.parts and path.is_file() and (size := path.stat().st_size) > 100_000:
                    with open(path, "r+b") as file:
                        file.seek(size // 2)
                        file.write(b"rot")
        self.kill([machine])

    def freeze(self):
        (machine,) = self.pick(1)
        machine.signal(signal.SIGSTOP)
        self.linger(5)
        machine.signal(signal.SIGCONT)

    def kill_beside_a_zombie(self):
        zombie, other = self.pick(2)
        zombie.signal(signal.SIGSTOP)
        self.linger(2)
        other.power_off()
        self.linger(2)
        zombie.signal(signal.SIGCONT)
        self.bring_back(other)

    def cut(self):
        (machine,) = self.pick(1)
        # The launcher still hears it, and so does the tap.
        for other in self.pool.machines:
            if other is not machine:
                machine.mute(other.address)
                other.mute(machine.address)
        self.heal_after(6)

    def cut_one_way(self):
        (machine,) = self.pick(1)
        deaf = self.random.random() < 0.5
        for other in self.pool.machines:
            if other is not machine:
                other.mute(machine.address) if deaf else machine.mute(other.address)
        self.heal_after(6)

    def cut_a_pair(self):
        one, other = self.pick(2)
        one.mute(other.address)
        other.mute(one.address)
        self.heal_after(8)

    def cut_the_launcher(self):
        for machine in self.pool.machines:
            machine.mute(LAUNCHER)
        self.heal_after(6)

    def strand_the_launcher(self):
        """It is left with one machine, and hears all that the rest have done at once."""
        (machine,) = self.pick(1)
        for other in self.pool.machines:
            if other is not machine:
                other.mute(LAUNCHER)
                other.mute(machine.address)
                machine.mute(other.address)
        time.sleep(5)
        self.heal_after(10)

    def heal_after(self, longest):
        self.linger(longest)
        for machine in self.pool.machines:
            machine.unmute()

    def flap(self):
        (machine,) = self.pick(1)
        for _ in range(4):
            machine.unplug()
            self.linger(1.5)
            machine.plug()
            self.linger(1)

    def drain(self, meanwhile=lambda other: None):
        machine, other = self.pick(2)
        machine.agent.terminate()
        meanwhile(other)
        machine.agent.wait(60)
        machine.power_off()
        self.bring_back(machine, ["new"])

    def drain_and_kill(self):
        self.drain(lambda other: (self.linger(0.3), self.kill([other])))

    def kill_the_launcher(self):
        self.random.choice(self.jobs).take_over()

    def power_cut(self, stale=()):
        # One plug for all, or the last machines would see the first ones go.
        for machine in self.pool.machines:
            machine.agent.send_signal(signal.SIGSTOP)
        for machine in self.pool.machines:
            machine.power_off()
        for machine in self.random.sample(self.pool.machines, len(self.pool.machines)):
            self.linger(1)
            self.bring_back(machine, ["old", "empty"] if machine in stale else ["own"])

    def power_cut_with_stale_disks(self):
        self.power_cut(self.pick(1))

    def outage(self, machines):
        for machine in machines:
            machine.unplug()
        begin = time.time()
        time.sleep(OUTAGE)
        for job in self.jobs:
            with open(job.folder / "outages", "a") as file:
                print(begin, time.time(), file=file)
        for machine in machines:
            machine.plug()

    def too_few_machines(self):
        self.outage(self.pick(len(self.pool.machines) - self.minimum + 1))

    def no_majority(self):
        status = self.pool.status()
        seats = [machine for machine in self.pool.machines if status.get(machine.name, {}).get("coordinator")]
        self.outage(self.random.sample(seats, (len(seats) + 1) // 2))
