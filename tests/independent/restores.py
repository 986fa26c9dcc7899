"""A rank's new machine and both its holders lose power just after a restore or a migration. No disk is harmed, so nothing may halt."""

import os
import signal
import time

from aimed import Aimed


class Restores(Aimed):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.all = [self.after_a_restore, self.after_a_replay, self.after_a_crash, self.after_a_drain, self.twice_over]

    def restart(self, machines, with_them=()):
        self.destroy(machines)
        for machine in self.random.sample([*machines, *with_them], len(machines) + len(with_them)):
            self.linger(1.5)
            self.bring_back(machine, ["own"])

    def cut_power_at(self, kind, since, away=()):
        rank = self.wait_for([kind], since)["rank"]
        self.linger(self.random.choice([0, 0, 0.1, 0.9]))
        self.restart(self.aim(machine for machine in self.copysets(self.job)[rank] if machine not in away), away)

    def after_a_loss(self, kind):
        with self.no_survivor_may_go_back():
            owner, since = self.a_copyset()[0], time.time()
            self.destroy([owner])
            self.cut_power_at(kind, since, [owner])

    def after_a_restore(self):
        self.after_a_loss("restored")

    def after_a_replay(self):
        self.after_a_loss("caught_up")

    def after_a_crash(self):
        with self.no_survivor_may_go_back():
            event, since = [event for event in self.job.events() if event.get("pid")][-1], time.time()
            self.job.note("killed", event["rank"], event["epoch"])
            os.kill(event["pid"], signal.SIGKILL)
            self.cut_power_at("restored", since)

    def after_a_drain(self):
        with self.no_survivor_may_go_back():
            owner, since = self.a_copyset()[0], time.time()
            agent = owner.agent
            agent.terminate()
            self.cut_power_at("moved", since)
            if owner.agent is agent:
                agent.wait(60)
                owner.power_off()
                self.bring_back(owner, ["new"])

    def twice_over(self):
        with self.no_survivor_may_go_back():
            machines, since = self.a_copyset(), time.time()
            self.restart(machines)
            self.cut_power_at("restored", since)
