"""Cold starts on stale seats, and a site's etcd that stops or is restored from a backup."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from itertools import combinations

from aimed import PATIENCE, Aimed
from faults import OUTAGE
from pool import Machine, shell

SUPERSEDED = 75
# Long enough for a pool to have started again, had it been going to.
WATCH = 12


class Ledgers(Aimed):
    # These faults may destroy every copy of another job's rank.
    SHORT_JOBS = False

    def __init__(self, *arguments):
        super().__init__(*arguments)
        site = [self.freeze_etcd, self.kill_etcd_and_an_owner, self.cut_power_to_etcd_too, self.restore_etcd, self.kill_most_seats]
        own = [
            self.cold_start, self.cold_start_on_old_seats, self.cold_start_on_empty_seats, self.cold_start_without_any_seat,
            self.found_a_second_pool, self.freeze_most_seats,
        ]  # fmt: skip
        self.all = site if self.pool.site_etcd else own

    def holdfast(self, command, machines=None):
        addresses = ",".join(f"{machine.address}:7400" for machine in machines or self.pool.machines)
        answer = subprocess.run(["holdfast", command, "--pool", addresses], capture_output=True, text=True, timeout=PATIENCE)
        self.say(f"  {command} gives {answer.returncode}: {answer.stderr.strip()}")
        return answer.returncode

    def seats(self):
        return [self.named(name) for name, machine in self.pool.status().items() if machine["coordinator"]]

    def most_seats(self, in_power_cut=False):
        """A majority that is not all of a rank's copies. After a power cut a rank's own machine has none."""
        seats, copies = self.seats(), [set(each[1:] if in_power_cut else each) for each in self.copysets(self.job)]
        groups = combinations(seats, len(seats) // 2 + 1)
        return self.aim(self.random.choice([group for group in groups if not any(each <= set(group) for each in copies)]))

    def lengthen_the_ledger(self):
        """By a loss, whose decrees then reach every machine's disk."""
        machine = next(machine for machine in self.pool.machines if machine not in self.seats())
        self.destroy([machine])
        time.sleep(2)
        self.bring_back(machine, ["own"])
        self.go_on_without()
        time.sleep(2)

    def rebuild_after_standing_still(self, since, machines=None, destroyed=()):
        time.sleep(WATCH)
        assert self.holdfast("init") != 0, "a second pool was founded"
        acts = [event for event in self.job.events() if event["time"] > since and event["event"] in ("restored", "moved")]
        assert not acts, f"stale seats have decreed {acts[0]}"
        changes = [event["event"] for event in self.job.events() if event["event"] in ("paused", "resumed")]
        assert changes[-1:] == ["paused"], "the job does not say that it is paused"
        assert self.holdfast("rebuild", machines) == 0, "the pool cannot be rebuilt"
        time.sleep(3)
        if self.job.launcher.poll() == SUPERSEDED:
            self.job.attach()
            # The old launcher left before it could say which machines were lost.
            self.wait_for(["accepted"], since)
            self.job.note("unwatched", since, time.time(), *(f"{machine.name}@{machine.address}" for machine in destroyed))

    def cold_start(self):
        with self.unattended():
            self.power_cut()

    def cold_start_on_old_seats(self):
        """Every seat's own data is old, but the copies and the agents' memory of the ledger are current."""
        seats = self.seats()
        for machine in seats:
            machine.signal(signal.SIGSTOP)
            shell(f"cp -a --sparse=always {machine.disk}/seats {machine.disk}.seats")
            machine.signal(signal.SIGCONT)
        self.lengthen_the_ledger()
        with self.unattended():
            self.destroy(self.pool.machines)
            since = time.time()
            for machine in self.pool.machines:
                shutil.rmtree(machine.disk / "seats", ignore_errors=True)
                if machine in seats:
                    shutil.move(f"{machine.disk}.seats", machine.disk / "seats")
                self.bring_back(machine, ["own"])
            self.rebuild_after_standing_still(since, destroyed=self.pool.machines)

    def cold_start_on_empty_seats(self):
        emptied = self.most_seats(in_power_cut=True)
        with self.unattended():
            self.destroy(self.pool.machines)
            since = time.time()
            for machine in self.pool.machines:
                self.bring_back(machine, ["empty" if machine in emptied else "own"])
            self.rebuild_after_standing_still(since, destroyed=self.pool.machines)

    def cold_start_without_any_seat(self):
        with self.unattended():
            self.destroy(self.pool.machines)
            since = time.time()
            for machine in self.pool.machines:
                shutil.rmtree(machine.disk / "seats", ignore_errors=True)
                self.bring_back(machine, ["own"])
            self.rebuild_after_standing_still(since, destroyed=self.pool.machines)

    def found_a_second_pool(self):
        """On emptied seats, with the same secret, behind a cut that then heals. The launcher has their addresses too."""
        emptied = self.most_seats()
        rest = [machine for machine in self.pool.machines if machine not in emptied]
        with self.no_survivor_may_go_back():
            self.destroy(emptied)
            since = time.time()
            for machine in emptied:
                machine.plug()
            self.sever(emptied, rest)
            for machine in emptied:
                self.bring_back(machine, ["empty"])
            time.sleep(2)
            assert self.holdfast("init", emptied) == 0
            self.heal_after(0)
            self.rebuild_after_standing_still(since, rest)
            self.go_on_without()
            names = {machine.name for machine in emptied}
            mixed = [event for event in self.job.events() if event["time"] > since and event["event"] == "joined" and event["machine"] in names]
            assert not mixed, f"the pools have mixed: {mixed[0]}"
            self.destroy(emptied)
            for machine in emptied:
                self.bring_back(machine, ["new"])

    def freeze_most_seats(self):
        """Only their etcd, as when its disk hangs. The agents go on answering."""
        with self.no_survivor_may_go_back():
            networks = {machine.network(machine.anchor) for machine in self.most_seats()}
            pids = map(int, subprocess.check_output(["pgrep", "etcd"]).split())
            frozen = [pid for pid in pids if Machine.network(pid) in networks]
            for pid in frozen:
                os.kill(pid, signal.SIGSTOP)
            begin = time.time()
            time.sleep(OUTAGE)
            self.job.note("outages", begin, time.time())
            paused = self.wait_for(["paused"], begin, patience=OUTAGE + 1)
            print(f"paused after {paused['time'] - begin:.1f} s" if paused else "not paused", flush=True)
            for pid in frozen:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGCONT)

    def stop_etcd(self):
        self.pool.etcd.kill()
        self.pool.etcd.wait()

    def freeze_etcd(self):
        with self.no_survivor_may_go_back():
            self.pool.etcd.send_signal(signal.SIGSTOP)
            begin = time.time()
            time.sleep(OUTAGE)
            self.job.note("outages", begin, time.time())
            self.pool.etcd.send_signal(signal.SIGCONT)

    def kill_etcd_and_an_owner(self):
        with self.no_survivor_may_go_back():
            owner, *_ = self.a_copyset()
            self.destroy([owner])
            self.linger(1)
            self.stop_etcd()
            self.linger(6)
            self.bring_back(owner)
            self.pool.start_etcd()

    def cut_power_to_etcd_too(self):
        with self.unattended():
            self.stop_etcd()
            self.power_cut()
            self.linger(4)
            self.pool.start_etcd()

    def kill_most_seats(self):
        """Others stand in, since the votes are the site's."""
        with self.no_survivor_may_go_back():
            self.destroy_for_good(self.most_seats())

    def restore_etcd(self):
        data = self.pool.folder / "etcd"
        self.pool.etcd.send_signal(signal.SIGSTOP)
        shell(f"cp -a --sparse=always {data} {data}.old")
        self.pool.etcd.send_signal(signal.SIGCONT)
        self.lengthen_the_ledger()
        with self.no_survivor_may_go_back():
            self.stop_etcd()
            since = time.time()
            shell(f"rm -r {data} && mv {data}.old {data}")
            self.pool.start_etcd()
            self.rebuild_after_standing_still(since)
