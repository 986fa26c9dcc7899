//! Turns what the protocol reports into the events that the user sees.

use std::collections::BTreeSet;
use std::sync::mpsc::Sender;

use holdfast_protocol::cluster::Members;
use holdfast_protocol::io::event::{self as protocol, RankEvent};
use holdfast_protocol::membership::resumption::AWAITING;
use holdfast_protocol::membership::survey::Survey;
use holdfast_protocol::{Epoch, Launcher, MachineId, Rank, View, name_ranks};

use crate::accounting::Accounting;
use crate::event::{Event, Record, unix_time};

pub(crate) struct Chronicle {
    records: Sender<Record>,
    /// The view that `live` is of, once the job is this launcher's.
    view: Option<View>,
    live: BTreeSet<MachineId>,
    accounting: Accounting,
    replaying: BTreeSet<Rank>,
    /// What seats have said since the last log entry.
    awaiting: BTreeSet<String>,
}

impl Chronicle {
    pub fn new(records: Sender<Record>) -> Chronicle {
        Chronicle {
            records,
            view: None,
            live: BTreeSet::new(),
            accounting: Accounting::new(unix_time()),
            replaying: BTreeSet::new(),
            awaiting: BTreeSet::new(),
        }
    }

    /// Whether the rank has been replaced under this launcher, and has not caught up yet.
    pub fn is_replaying(&self, rank: Rank) -> bool {
        self.replaying.contains(&rank)
    }

    pub fn note(&self, event: Event) {
        // The job does not depend on anybody listening.
        self.records.send(Record::now(event)).ok();
    }

    pub fn note_time_spent(&self) {
        self.note(Event::TimeSpent(self.accounting.total(unix_time())));
    }

    pub fn warn(&self, message: String) {
        self.note(Event::Warning { message });
    }

    /// Passes on whom the seats await, since that may need the user.
    pub fn handle_survey(&mut self, survey: &Survey) {
        let awaiting = survey.complaint.as_deref().and_then(|it| it.get(it.find(AWAITING)?..));
        if let Some(news) = awaiting.filter(|it| self.awaiting.insert(it.to_string())) {
            self.warn(news.into());
        }
    }

    /// Notes all that has happened since the last call.
    pub fn follow(&mut self, launcher: &mut Launcher) {
        if let Some((id, job)) = launcher.job().filter(|_| self.view.is_none()) {
            let members = &launcher.pool().members;
            let mut machines: Vec<_> = members.live.values().collect();
            machines.sort_by_key(|member| member.order());
            let machines = machines.iter().map(|member| member.spec.name.clone()).collect();
            self.live = members.live.keys().copied().collect();
            self.note(Event::Accepted { job: id.0, ranks: job.spec.size, machines });
        }
        while let Some(event) = launcher.next_event() {
            self.translate(event, launcher);
        }
        let pool = launcher.pool();
        if launcher.job().is_some() && self.view.replace(pool.view) != Some(pool.view) {
            self.awaiting.clear();
            self.follow_members(&pool.members);
        }
    }

    fn follow_members(&mut self, members: &Members) {
        let live: BTreeSet<_> = members.live.keys().copied().collect();
        self.live.difference(&live).for_each(|&gone| self.note(Event::Left { machine: members.name(gone) }));
        live.difference(&self.live).for_each(|&new| self.note(Event::Joined { machine: members.name(new) }));
        self.live = live;
    }

    fn translate(&mut self, event: protocol::Event, launcher: &Launcher) {
        let members = &launcher.pool().members;
        match event {
            protocol::Event::Rank { rank, epoch, machine, what } => {
                if what == RankEvent::Replaced {
                    self.accounting.handle_lost_ranks(unix_time());
                    self.replaying.insert(rank);
                } else if matches!(what, RankEvent::CaughtUp | RankEvent::Moved { .. } | RankEvent::Saved { .. }) {
                    self.replaying.remove(&rank);
                }
                self.note(of_rank(rank, epoch, members.name(machine), what, members));
            }
            protocol::Event::Lost(machine) => {
                self.live.remove(&machine);
                self.note(Event::Lost { machine: members.name(machine) });
            }
            protocol::Event::PassedOver(machine, reason) => {
                // When no machine is fit, the job ends with the same words.
                if launcher.job().is_some_and(|(_, job)| job.ending.is_none()) {
                    self.warn(format!("machine {} is passed over: {reason}", members.name(machine)));
                }
            }
            protocol::Event::RolledBack(lost) => self.warn(format!(
                "every rank goes back to its saved checkpoint, survivors too: the machine and both holders of {} were \
                 lost together, and their disks may lack clock readings or other outcomes that the rest have acted on",
                name_ranks(&lost)
            )),
            protocol::Event::DiskFull(machine) => self.warn(format!(
                "the disk of machine {} is full. Until it has room, a rank is saved only if two other machines do",
                members.name(machine)
            )),
            protocol::Event::Relayed(from, peer) => self.warn(format!(
                "{} cannot reach {} directly, so their traffic is relayed, which is slower; check the network",
                from.map_or("the launcher".into(), |from| members.name(from)),
                members.name(peer)
            )),
            protocol::Event::Paused(reason) => {
                self.accounting.handle_pause(true, unix_time());
                self.note(Event::Paused { reason })
            }
            protocol::Event::Resumed => {
                self.accounting.handle_pause(false, unix_time());
                self.note(Event::Resumed)
            }
            protocol::Event::Progress(progress) => {
                let Some((_, job)) = launcher.job() else { return };
                if self.accounting.handle_progress(progress, job.spec.size, unix_time()) {
                    self.note_time_spent();
                }
            }
        }
    }
}

fn of_rank(Rank(rank): Rank, Epoch(epoch): Epoch, machine: String, what: RankEvent, members: &Members) -> Event {
    match what {
        RankEvent::Started { pid } => Event::Started { rank, epoch, machine, pid },
        RankEvent::Saved { checkpoint, holders, image_bytes, logged_bytes, age } => {
            let holders = holders.into_iter().map(|holder| members.name(holder)).collect();
            let seconds = age as f64 / 1e3;
            Event::Saved { rank, epoch, checkpoint: checkpoint.0, holders, image_bytes, logged_bytes, seconds }
        }
        RankEvent::Replaced => Event::Replaced { rank, epoch },
        RankEvent::Restored { pid, checkpoint } => {
            Event::Restored { rank, epoch, machine, pid, checkpoint: checkpoint.0 }
        }
        RankEvent::CaughtUp => Event::CaughtUp { rank, epoch },
        RankEvent::Moved { pid } => Event::Moved { rank, epoch, machine, pid },
        RankEvent::Fenced => Event::Fenced { rank, epoch, machine },
        RankEvent::Warning(text) => Event::Warning { message: format!("rank {rank}: {text}") },
    }
}
