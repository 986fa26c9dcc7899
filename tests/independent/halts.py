"""Faults that leave survivors depending on outcomes which nobody has, and what happens while the job stands halted."""

import os
import shutil
import time
from pathlib import Path

from aimed import PATIENCE, Aimed

HALTED = 69


class Halts(Aimed):
    MODE, OPTIONS = "flood", ["--log-budget", "2M"]

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.all = [
            self.halt_and_wait, self.halt_after_an_idle_consent, self.halt_and_lose_a_survivor, self.halt_and_cut_power,
            self.lose_a_machine_while_going_back, self.lose_the_launcher_while_going_back, self.unattended_power_cut,
            self.power_cut_with_a_late_copyset, self.freeze_a_copyset, self.split_off_a_copyset,
            self.restart_a_copyset,
        ]  # fmt: skip
        self.erasures = self.halts_seen = 0

    def conclude(self):
        assert self.halts_seen or not self.erasures, "the job never halted, so nothing was shown about halts"

    def restart_a_copyset(self):
        """A flooded job syncs its determinants to the owner's disk, so the three disks are enough."""
        with self.no_survivor_may_go_back():
            super().restart_a_copyset()
            assert not self.halts(), "the job halts although all three disks are back"

    def restart_a_copyset_without_records(self):
        machines = self.a_copyset()
        self.destroy(machines)
        shutil.rmtree(machines[0].disk / "records")
        self.job.note("erased", time.time())
        self.erasures += 1
        for machine in self.random.sample(machines, len(machines)):
            self.linger(2)
            self.bring_back(machine, ["own"])

    def halts(self):
        """Waits, without consenting, until the job halts or has gone on."""
        moment = time.time()
        while self.job.launcher.poll() is None:
            saves = [event["rank"] for event in self.job.events() if event["event"] == "saved" and event["time"] > moment]
            if all(saves.count(rank) >= 2 for rank in range(self.job.ranks)):
                return False
            assert time.time() < moment + PATIENCE, "the job neither halts nor goes on"
            time.sleep(0.1)
        assert self.job.launcher.returncode == HALTED, f"the job ended with {self.job.launcher.returncode}"
        verdict = (self.job.folder / "stderr").read_text().splitlines()[-1]
        assert "rank" in verdict and "--go-back" in verdict, verdict
        return True

    def halt(self):
        """Whether it did. `survivors` then has the process of each rank whose machine was not given up."""
        since = time.time()
        before = {event["rank"]: event for event in self.job.events() if "pid" in event}
        self.restart_a_copyset_without_records()
        halted = self.halts()
        self.halts_seen += halted
        events = [event for event in self.job.events() if event["time"] > since]
        lost = {event["machine"] for event in events if event["event"] == "lost"}
        moved = {event["rank"] for event in events if event["event"] == "moved"}
        self.survivors = [each for each in before.values() if each["machine"] not in lost and each["rank"] not in moved]
        self.say(f"  halted: {halted}")
        return halted

    def survivors_live(self):
        """No events are written without a launcher, so this looks at the processes."""
        for event in self.survivors:
            assert Path(f"/proc/{event['pid']}").exists(), f"a survivor was ended without consent: {event}"

    def halt_and_wait(self):
        if self.halt():
            taps = os.path.getsize(self.job.folder / "tap")
            time.sleep(4)
            self.job.attach()
            if self.halts():
                assert taps == os.path.getsize(self.job.folder / "tap"), "ranks ran while the job was halted"
            self.survivors_live()

    def halt_after_an_idle_consent(self):
        """`attach --go-back` on a job that has not halted is no consent for later."""
        self.job.launcher.kill()
        self.job.launcher.wait()
        self.job.attach("--go-back")
        self.go_on_without()
        if self.halt():
            self.survivors_live()

    def halt_and_lose_a_survivor(self):
        if self.halt() and self.survivors:
            name, begin = self.random.choice(self.survivors)["machine"], time.time()
            self.destroy(self.aim([self.named(name)]))
            time.sleep(2)
            self.bring_back(self.named(name), ["own", "empty"])
            time.sleep(2)
            self.survivors = [event for event in self.survivors if event["machine"] != name]
            self.survivors_live()
            self.go_on_without()
            self.job.note("unwatched", begin, time.time(), name)

    def halt_and_cut_power(self):
        """No survivor is left, so no consent is needed any more."""
        if self.halt():
            begin, names = time.time(), [machine.name for machine in self.pool.machines]
            with self.unattended():
                self.power_cut()
                self.wait_for_the_pool()
                time.sleep(5)
                self.job.attach()
            self.job.note("unwatched", begin, time.time(), *names)

    def wait_for_the_pool(self):
        moment = time.time()
        while len(self.pool.status()) < len(self.pool.machines):
            assert time.time() < moment + PATIENCE, "the pool has not come back"
            time.sleep(0.3)

    def lose_a_machine_while_going_back(self):
        if self.halt():
            machine = self.named(self.wait_for(["restored"], time.time())["machine"])
            self.destroy(self.aim([machine]))
            self.linger(2)
            self.bring_back(machine, ["own"])

    def lose_the_launcher_while_going_back(self):
        if self.halt():
            self.wait_for(["warning", "restored"], time.time())
            self.job.take_over()

    def unattended_power_cut(self):
        with self.unattended():
            self.power_cut()

    def power_cut_with_a_late_copyset(self):
        """The rest of the pool has time to restore what it can, which must not make survivors of those ranks."""
        with self.unattended():
            copysets = self.copysets(self.job)
            late = self.aim(next((each for each in copysets if self.leaves_a_majority(each)), copysets[0]))
            self.destroy(self.pool.machines)
            for machine in self.pool.machines:
                if machine not in late:
                    self.bring_back(machine, ["own"])
            time.sleep(14)
            for machine in late:
                self.bring_back(machine, ["own"])


class Consented(Halts):
    """`run --go-back` never halts, outlives its launcher, and still takes nobody back after pauses and cuts."""

    OPTIONS = [*Halts.OPTIONS, "--go-back"]

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.all = [
            self.restart_a_copyset, self.restart_a_copyset_after_a_takeover, self.storm, self.freeze_a_copyset,
            self.cut_a_copyset, self.kill_owner_peer_and_holder, self.restart_a_copyset_without_records,
        ]  # fmt: skip

    def conclude(self):
        went_back = any("every rank goes back" in event.get("message", "") for event in self.job.events())
        assert went_back or not self.erasures, "the job never went back, so nothing was shown about the consent"

    def restart_a_copyset_after_a_takeover(self):
        self.job.take_over()
        self.go_on_without()
        self.restart_a_copyset_without_records()
