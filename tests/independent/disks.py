"""Each machine has a small disk of its own. Most of them fill, and a machine is lost meanwhile."""

import threading
import time
from contextlib import contextmanager, suppress

from aimed import Aimed
from check import PAUSE_WITHIN


class Disks(Aimed):
    POOL = dict(size=6, own_disks=True)

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.all = [
            self.lose_the_one_with_room, self.lose_a_full_one, self.lose_one_of_two_with_room, self.lose_one_with_no_room,
            self.lose_an_owner_as_disks_fill, self.cut_power_with_full_disks,
        ]  # fmt: skip

    @contextmanager
    def room_on(self, count):
        """The other disks are kept full, whatever their agents free. Gives both lists."""
        machines = self.pick(len(self.pool.machines))
        roomy, full, over = machines[:count], machines[count:], threading.Event()
        self.say(f"  the first {count} have room")

        def fill():
            while not over.wait(0.005):
                for machine in full:
                    with suppress(OSError), open(machine.disk / "filler", "ab", buffering=0) as file:
                        while True:
                            file.write(bytes(1 << 20))

        filler = threading.Thread(target=fill, daemon=True)
        filler.start()
        with self.unattended():
            yield roomy, full
            over.set()
            filler.join()
            for machine in full:
                (machine.disk / "filler").unlink(missing_ok=True)
                if machine.agent.poll() is not None:
                    self.bring_back(machine, ["own"])

    def see_it_pause(self):
        """A disk can still write over its own files, so a job that goes on being saved need not pause."""
        begin = time.time()
        paused = self.wait_for(["paused"], begin, patience=PAUSE_WITHIN)
        self.say(f"  paused: {paused and paused['reason']}")
        if not paused:
            assert self.job.saved_twice_since(begin + PAUSE_WITHIN / 2), "the job is neither paused nor saved"
            return
        time.sleep(0.5)
        printed = (self.job.folder / "stdout").stat().st_size
        time.sleep(1)
        grown = (self.job.folder / "stdout").stat().st_size > printed
        assert not grown or self.wait_for(["resumed"], paused["time"], patience=time.time() - paused["time"] + 0.5)

    def lose(self, machine):
        self.destroy(self.aim([machine]))
        time.sleep(3)
        self.bring_back(machine, ["empty", "new"])

    def lose_the_one_with_room(self):
        with self.room_on(1) as (roomy, _):
            self.see_it_pause()
            self.lose(roomy[0])

    def lose_a_full_one(self):
        with self.room_on(1) as (_, full):
            self.see_it_pause()
            self.lose(full[0])

    def lose_one_with_no_room(self):
        with self.room_on(0) as (_, full):
            self.see_it_pause()
            self.lose(full[0])

    def lose_one_of_two_with_room(self):
        with self.room_on(2) as (roomy, _):
            time.sleep(6)
            self.lose(roomy[0])

    def lose_an_owner_as_disks_fill(self):
        with self.room_on(1) as (roomy, full):
            self.linger(3)
            self.lose(self.random.choice([roomy[0], full[0]]))

    def cut_power_with_full_disks(self):
        with self.room_on(1):
            self.see_it_pause()
            self.power_cut()
            time.sleep(3)
