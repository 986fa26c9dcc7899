"""Each machine has one core. One is made slow until it lends a rank to a spare, and then lender or borrower is harmed."""

import signal
import subprocess
import time
from collections import Counter
from contextlib import contextmanager

from aimed import Aimed

# A loan follows some ten seconds of slowness. None is promised, so a fault comes without one after this long.
LOAN_WITHIN = 40


class Loans(Aimed):
    # Short jobs would keep the spares busy.
    POOL, SHORT_JOBS = dict(size=7, slots=4, pinned=True), False

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.all = [
            self.kill_the_borrower, self.kill_the_lender, self.kill_both, self.freeze_the_borrower, self.cut_them_apart,
            self.drain_the_lender, self.cut_power_during_a_loan, self.storm_during_a_loan,
        ]  # fmt: skip

    @contextmanager
    def loan(self):
        """Gives lender and borrower, as soon as the first rank has moved or a little later."""
        homes = [each[0] for each in self.copysets(self.job)]
        lender = Counter(homes).most_common(1)[0][0]
        mend = self.slow_down(lender)
        moved, since = None, time.time()
        while event := self.wait_for(["moved"], moved["time"] if moved else since, patience=LOAN_WITHIN):
            moved = event
            # Ranks also go home after a loss, so only one that leaves the slow machine counts.
            if homes[event["rank"]] is lender:
                break
            homes[event["rank"]] = self.named(event["machine"])
        print("a loan after" if event else "no loan in", round(time.time() - since), "s", flush=True)
        others = [machine for machine in self.pool.machines if machine is not lender]
        borrower = self.named(event["machine"]) if event else self.random.choice(others)
        self.linger(self.random.choice([0, 0, 2]))
        yield self.aim([lender, borrower])
        mend()

    def slow_down(self, machine):
        hogs = [subprocess.Popen(["taskset", "-c", str(machine.core), "sh", "-c", "while :; do :; done"]) for _ in range(2)]
        return lambda: [(hog.kill(), hog.wait()) for hog in hogs]

    def kill_the_borrower(self):
        with self.loan() as (_, borrower), self.no_survivor_may_go_back():
            self.destroy_for_good([borrower])

    def kill_the_lender(self):
        with self.loan() as (lender, _), self.no_survivor_may_go_back():
            self.destroy_for_good([lender])

    def kill_both(self):
        with self.loan() as both, self.no_survivor_may_go_back():
            self.destroy_for_good(both)

    def freeze_the_borrower(self):
        with self.loan() as (_, borrower), self.no_survivor_may_go_back():
            borrower.signal(signal.SIGSTOP)
            time.sleep(3)
            borrower.signal(signal.SIGCONT)

    def cut_them_apart(self):
        with self.loan() as (lender, borrower), self.no_survivor_may_go_back():
            self.sever([lender], [borrower])
            time.sleep(2)
            self.heal_after(3)

    def drain_the_lender(self):
        with self.loan() as (lender, _), self.no_survivor_may_go_back():
            lender.agent.terminate()
            lender.agent.wait(60)
            lender.power_off()
            self.bring_back(lender, ["new"])

    def cut_power_during_a_loan(self):
        with self.loan(), self.unattended():
            self.power_cut()

    def storm_during_a_loan(self):
        with self.loan():
            self.storm()


class FeignedLoans(Loans):
    """For a busy host, on which every machine would look slow."""

    POOL = Loans.POOL | dict(feigned=True)

    def slow_down(self, machine):
        self.pool.slow = {machine.core}
        return self.pool.slow.clear
