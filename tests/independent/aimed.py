"""Faults that are aimed: at a rank's holders and peers, at a replay, a move or a save, at a zone, a disk or a port."""

import os
import signal
import socket
import time
from contextlib import contextmanager, suppress

from faults import Faults
from pool import shell

PATIENCE = 90


class Aimed(Faults):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.job = self.jobs[0]
        self.all = [
            self.kill_owner_peer_and_holder, self.cut_owner_peer_and_holder, self.freeze_a_copyset, self.cut_a_copyset,
            self.split_off_a_copyset, self.restart_a_copyset, self.kill_an_owner_with_frozen_holders,
            self.kill_an_owner_cut_from_its_holders, self.kill_during_a_replay, self.kill_a_peer_during_a_replay,
            self.kill_during_a_move, self.kill_during_a_save, self.kill_the_launcher_and_an_owner, self.kill_a_zone,
            self.kill_beside_a_full_disk, self.kill_among_strangers, self.stutter, self.squall, self.storm,
        ] + [self.fill_every_disk] * self.pool.one_disk  # fmt: skip

    def named(self, name):
        return next(machine for machine in self.pool.machines if name.startswith(f"m{machine.number}-"))

    def copysets(self, job):
        """Each rank's machine and then its holders, as the events last had them."""
        homes, holders = {}, {}
        for event in job.events():
            if "pid" in event:
                homes[event["rank"]] = event["machine"]
            elif event["event"] == "saved":
                holders[event["rank"]] = event["holders"]
        return [[self.named(name) for name in [homes[rank], *holders[rank]]] for rank in range(job.ranks)]

    def aim(self, machines):
        machines = list(dict.fromkeys(machines))
        self.say("  of " + " ".join(machine.name for machine in machines))
        return machines

    def a_copyset(self):
        return self.aim(self.random.choice(self.copysets(self.job)))

    def leaves_a_majority(self, machines):
        status = self.pool.status()
        seats = {self.named(name) for name in status if status[name]["coordinator"]}
        return 2 * len(seats - set(machines)) > len(seats)

    def can_be_spared(self, machines):
        copysets = [set(each) for job in self.jobs for each in self.copysets(job)]
        return self.leaves_a_majority(machines) and not any(each <= set(machines) for each in copysets)

    def owner_peer_and_holder(self):
        copysets = self.copysets(self.job)
        for _ in range(20):
            rank = self.random.randrange(len(copysets))
            owner, *holders = copysets[rank]
            peer = next((each[0] for each in copysets[rank:] + copysets if each[0] is not owner), owner)
            machines = {owner: 0, peer: 0, self.random.choice(holders): 0}
            if len(machines) == 3 and self.can_be_spared(machines):
                return self.aim(machines)
        return self.aim([owner, peer])

    def wait_for(self, kinds, since, patience=PATIENCE):
        while time.time() < since + patience:
            for event in self.job.events():
                if event["time"] > since and event["event"] in kinds:
                    return event
            assert self.job.runs(), f"the job ended with {self.job.launcher.returncode}"
            time.sleep(0.005)
        assert patience < PATIENCE, f"the job hangs: no {kinds} since {since}"

    def go_on_without(self):
        moment = time.time()
        while not self.job.saved_twice_since(moment):
            assert time.time() < moment + PATIENCE, "the job hangs without machines that it does not need"
            time.sleep(0.3)

    def destroy(self, machines):
        for machine in machines:
            machine.agent.send_signal(signal.SIGSTOP)
        for machine in machines:
            machine.power_off()

    def destroy_for_good(self, machines):
        self.destroy(machines)
        self.go_on_without()
        for machine in machines:
            self.bring_back(machine)

    @contextmanager
    def no_survivor_may_go_back(self):
        begin = time.time()
        yield
        self.go_on_without()
        for job in self.jobs:
            with open(job.folder / "spared", "a") as file:
                print(begin, time.time(), file=file)

    @contextmanager
    def unattended(self):
        """The job must go on by itself."""
        begin = time.time()
        yield
        self.go_on_without()
        self.job.note("unattended", begin, time.time())

    def sever(self, some, others):
        for one in some:
            for other in others:
                one.mute(other.address)
                other.mute(one.address)

    def kill_owner_peer_and_holder(self):
        with self.no_survivor_may_go_back():
            self.destroy_for_good(self.owner_peer_and_holder())

    def cut_owner_peer_and_holder(self):
        """The three run on together, and make a history that must be discarded."""
        with self.no_survivor_may_go_back():
            machines = self.owner_peer_and_holder()
            self.sever(machines, set(self.pool.machines) - set(machines))
            self.heal_after(6)

    def freeze_a_copyset(self):
        with self.no_survivor_may_go_back():
            machines = self.a_copyset()
            for machine in machines:
                machine.agent.send_signal(signal.SIGSTOP)
            for machine in machines:
                machine.signal(signal.SIGSTOP)
            time.sleep(1)
            for machine in self.random.sample(machines, len(machines)):
                self.linger(2.5)
                machine.signal(signal.SIGCONT)

    def cut_a_copyset(self):
        with self.no_survivor_may_go_back():
            machines = self.a_copyset()
            for machine in machines:
                machine.unplug()
            time.sleep(1)
            for machine in self.random.sample(machines, len(machines)):
                self.linger(2.5)
                machine.plug()

    def split_off_a_copyset(self):
        """It still records its outcomes at both holders, and the launcher still hears it."""
        with self.no_survivor_may_go_back():
            machines = self.a_copyset()
            self.sever(machines, set(self.pool.machines) - set(machines))
            time.sleep(1)
            self.heal_after(6)

    def restart_a_copyset(self):
        machines = self.a_copyset()
        self.destroy(machines)
        for machine in self.random.sample(machines, len(machines)):
            self.linger(2)
            self.bring_back(machine, ["own"])

    def kill_an_owner_with_frozen_holders(self):
        owner, *holders = self.a_copyset()
        for holder in holders:
            holder.signal(signal.SIGSTOP)
        self.linger(0.3)
        self.destroy([owner])
        time.sleep(1)
        for holder in holders:
            self.linger(2)
            holder.signal(signal.SIGCONT)
        self.bring_back(owner, ["own"])

    def kill_an_owner_cut_from_its_holders(self):
        """Its last outcomes are then nowhere but with the peers that its messages reached."""
        with self.no_survivor_may_go_back():
            owner, *holders = self.a_copyset()
            for holder in holders:
                owner.mute(holder.address)
            self.linger(0.3)
            self.destroy([owner])
            self.heal_after(0)
            self.bring_back(owner, ["own"])

    def kill_during_a_replay(self, whom=lambda event: event["machine"]):
        owner, *_ = self.a_copyset()
        since = time.time()
        self.destroy([owner])
        event = self.wait_for(["restored"], since)
        self.linger(0.1)
        other = self.named(whom(event))
        self.destroy(self.aim([other] if other is not owner else []))
        self.go_on_without()
        for machine in dict.fromkeys([owner, other]):
            self.bring_back(machine)

    def kill_a_peer_during_a_replay(self):
        homes = [each[0].name for each in self.copysets(self.job)]
        self.kill_during_a_replay(lambda event: homes[(event["rank"] + self.random.choice([-2, 2])) % len(homes)])

    def kill_during_a_move(self):
        owner, *_ = self.a_copyset()
        since = time.time()
        owner.agent.terminate()
        event = self.wait_for(["moved"], since, patience=20)
        self.destroy(self.aim([owner, self.named(event["machine"])] if event else [owner]))
        self.go_on_without()
        for machine in self.pool.machines:
            if machine.agent.poll() is not None:
                self.bring_back(machine, ["new"] if machine is owner else ["own", "empty"])

    def kill_during_a_save(self):
        owner, *holders = self.a_copyset()
        self.wait_for(["saved"], time.time())
        time.sleep(self.random.choice([0, self.random.uniform(0.7, 1)]))
        self.destroy_for_good([owner, self.random.choice(holders)])

    def kill_the_launcher_and_an_owner(self):
        owner, *_ = self.a_copyset()
        begin = time.time()
        self.job.launcher.kill()
        self.destroy([owner])
        self.linger(3)
        self.job.take_over()
        self.wait_for(["saved"], time.time())
        with open(self.job.folder / "unwatched", "a") as file:
            print(begin, time.time(), owner.name, file=file)
        self.bring_back(owner)

    def kill_a_zone(self):
        zone = self.random.choice(self.pool.machines).zone
        with self.no_survivor_may_go_back():
            self.destroy_for_good(self.aim(machine for machine in self.pool.machines if machine.zone == zone))

    def kill_beside_a_full_disk(self):
        owner, holder, *_ = self.a_copyset()
        holder.power_off()
        shell(f"mount -t tmpfs -o size=600m small {holder.disk}")
        holder.plug()
        holder.start()
        self.go_on_without()
        shell(f"cat /dev/zero > {holder.disk}/filler 2> /dev/null || true")
        self.linger(3)
        self.destroy_for_good([owner])
        assert holder.agent.poll() is None, f"the agent of {holder.name} has ended for want of disk"
        self.go_on_without()
        holder.power_off()
        shell(f"umount --lazy {holder.disk}")
        self.bring_back(holder, ["own"])

    def fill_every_disk(self):
        filler = self.pool.disks / "filler"
        for _ in range(20):
            shell(f"cat /dev/zero >> {filler} 2> /dev/null || true")
            time.sleep(0.1)
        filler.unlink()

    def kill_among_strangers(self):
        """They send noise to every port, or connect and say nothing."""
        strangers = []
        for machine in self.pool.machines:
            for port in [7400] * 40 + [7401, 7402] * 5:
                noise = os.urandom(self.random.choice([0, 1, 9, 200, 1400]))
                with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as datagrams:
                    datagrams.sendto(noise, (machine.address, port))
                    strangers.append(socket.create_connection((machine.address, port), 1))
                    strangers[-1].send(noise)
        self.destroy_for_good(self.pick(1))
        for stranger in strangers:
            stranger.close()

    def stutter(self):
        """Silences about as long as the pool's patience, on one machine after another."""
        with self.no_survivor_may_go_back():
            for _ in range(8):
                machine = self.random.choice(self.pool.machines)
                machine.unplug()
                time.sleep(self.random.uniform(0.2, 0.6))
                machine.plug()
                self.linger(0.5)

    def overlap(self, harms):
        """Up to four faults at a time, none waiting for the recovery from another. No disk is harmed."""
        cures = {}
        for _ in range(30):
            machine = self.random.choice(list(cures) if len(cures) == 4 else self.pool.machines)
            if machine in cures:
                self.say(f"  {machine.name} is mended")
                cures.pop(machine)()
            else:
                harm = self.random.choice(harms)
                self.say(f"  {machine.name} is {harm.__name__}")
                cures[machine] = harm(machine)
            self.linger(0.9)
        for cure in cures.values():
            cure()

    def frozen(self, machine):
        machine.signal(signal.SIGSTOP)
        return lambda: machine.signal(signal.SIGCONT)

    def unplugged(self, machine):
        machine.unplug()
        return machine.plug

    def half_mute(self, machine):
        for other in self.random.sample([other for other in self.pool.machines if other is not machine], 3):
            machine.mute(other.address)
        return machine.unmute

    def switched_off(self, machine):
        machine.power_off()
        return machine.power_on

    def squall(self):
        with self.no_survivor_may_go_back():
            self.overlap([self.frozen, self.unplugged, self.half_mute])

    def storm(self):
        self.overlap([self.frozen, self.unplugged, self.half_mute, self.switched_off, self.switched_off])
