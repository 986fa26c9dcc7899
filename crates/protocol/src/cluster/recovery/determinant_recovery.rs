//! Deciding, once, which outcomes of a lost machine count.
//!
//! A machine has at most one batch of outcomes in flight. That counts if every recipient that is still there has it.
//! Holders report only after they have fenced the machine, so its process cannot add to what they say.
//!
//! Whatever depends on other outcomes than these left with a piggyback of them, and the holders were warned of that. Then
//! all counts that a piggyback collection of the survivors finds (`round/piggyback_collection.rs`), and every holder takes it from the cluster log.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

use crate::cluster::{Change, Holder, Job, LogEnd, Members, Place, Post, ReplicaReport};
use crate::marks::mark;
use crate::types::ids::*;
use crate::types::piggyback::{Entry, Piggyback, PiggybackCache};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::cluster) struct DeterminantRecovery {
    ranks: Vec<Rank>,
    heard: BTreeMap<MachineId, ReplicaReport>,
    logs: BTreeMap<(Rank, MachineId), LogEnd>,
}

enum Finding {
    Pending,
    Unavailable(Vec<Rank>),
    Concluded(Verdict),
}

pub(in crate::cluster) struct Verdict {
    lost: MachineId,
    /// The last batch that counts.
    last: Batch,
    pub ranks: Vec<Rank>,
    holders: Vec<Vec<Holder>>,
}

/// The live holders; and if none of them is ready, those that were given up but have come back alive.
fn witnesses<'a>(post: &'a Post, members: &'a Members) -> impl Iterator<Item = MachineId> + 'a {
    let needs_returners = post.sources(members).next().is_none();
    let asked = move |holder: &&Holder| needs_returners || members.is_live(holder.machine);
    post.holders.iter().filter(asked).filter_map(|holder| members.heir_to_memory(holder.machine))
}

impl LogEnd {
    /// Where a rank's log ends once it has been completed from a piggyback.
    fn with(self, piggyback: &Piggyback, rank: Rank) -> LogEnd {
        let entries = piggyback.entries().filter(|entry| entry.rank == rank);
        let tip = entries.fold(self.tip, |tip, it| tip.after(it.stamp, it.start + it.bytes.len() as u64, it.polled));
        LogEnd { tip, is_stable: self.is_stable && piggyback.text.is_empty() }
    }
}

impl DeterminantRecovery {
    fn is_warned(&self) -> bool {
        self.heard.values().any(|replica_report| replica_report.warning)
    }

    pub fn hear(&mut self, witness: MachineId, replica_report: &ReplicaReport, logs: &[(Rank, LogEnd)]) {
        self.heard.entry(witness).or_insert_with(|| {
            self.logs.extend(logs.iter().map(|(rank, end)| ((*rank, witness), *end)));
            replica_report.clone()
        });
    }

    fn posts<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = &'a Post> {
        self.ranks.iter().map(|rank| &job.posts[rank.0 as usize])
    }

    fn awaited<'a>(&'a self, job: &'a Job, members: &'a Members) -> impl Iterator<Item = MachineId> + 'a {
        self.posts(job).flat_map(|post| witnesses(post, members)).filter(|witness| !self.heard.contains_key(witness))
    }

    fn cut(&self) -> Batch {
        let last = self.heard.values().map(|replica_report| replica_report.batch).max().unwrap_or(0);
        let mut recipients = self.heard.values().filter(|said| said.batch == last).flat_map(|said| &said.recipients);
        let missed = recipients.any(|recipient| self.heard.get(recipient).is_some_and(|said| said.batch < last));
        last - Batch::from(missed)
    }

    /// Likewise where no holder is ready. A recipient that is back without the last batch shows that nothing has been done
    /// on it either, if nobody has heard from the machine since that recipient was given up. In a job that syncs it is enough
    /// that no holder has had a later batch, since the machine waits for one (`Gate::missed`).
    fn cut_by_returners(&self, job: &Job, members: &Members, heard_in: Option<View>) -> Batch {
        let last = self.heard.values().map(|replica_report| replica_report.batch).max().unwrap_or(0);
        let is_unheard = |recipient| heard_in.is_some() && heard_in < members.departed_in(recipient);
        let has_no_source = self.posts(job).all(|post| post.sources(members).next().is_none());
        let is_unused = |recipient| {
            let waits = members.departed_in(recipient).is_some_and(|view| job.syncs_since(view));
            is_unheard(recipient) && has_no_source || waits && self.is_last(last, job, members)
        };
        let lacks_it =
            |recipient| self.heard.values().any(|said| said.received_as == recipient && said.batch + 1 == last);
        let mut recipients = self.heard.values().filter(|said| said.batch == last).flat_map(|said| &said.recipients);
        if recipients.any(|it| lacks_it(*it) && is_unused(*it)) { last - 1 } else { self.cut() }
    }

    /// Whether no batch after this one can have passed: every other holder has reported, and one that would have had to answer it
    /// has never been given up.
    fn is_last(&self, batch: Batch, job: &Job, members: &Members) -> bool {
        let said = |holder: &Holder| self.heard.get(&members.heir_to_memory(holder.machine)?);
        let has_stayed = |holder: &Holder| {
            said(holder).is_some_and(|said| said.batch == batch && said.received_as == holder.machine)
        };
        let has_heard_all =
            |post: &Post| post.holders.iter().all(|it| said(it).is_some() || post.place == Place::Lost(it.machine));
        // A repair may have made a holder ready for what came with that batch (`Job::has_whole_log`).
        self.posts(job).all(|post| !post.is_repaired() && has_heard_all(post))
            && self.posts(job).any(|post| post.live_holders(members).any(has_stayed))
    }

    /// The holders that a rank with no ready one can be restored from after all. The machine might have sent later
    /// batches to those that are not back; these do not matter if nobody has heard from it in the view that allowed them.
    fn reinstated(&self, post: &Post, members: &Members, cut: Batch, heard_in: Option<View>) -> Option<Vec<Holder>> {
        let all_are_back = post.holders.iter().all(|holder| members.heir_to_memory(holder.machine).is_some());
        let reinstate = |holder: &Holder| {
            let returner = post.returner(holder, members)?;
            let said = &self.heard[&returner.machine];
            let has_cut = said.batch >= cut && (said.batch == 0 || said.received_as == holder.machine);
            let has_last = all_are_back || heard_in.is_some() && heard_in < members.departed_in(holder.machine);
            (has_cut && has_last).then_some(returner).inspect(|_| mark("a holder that was given up is reinstated"))
        };
        let (mut holders, mut absent) = (Vec::new(), Vec::new());
        for holder in post.holders.iter().filter(|holder| holder.ready) {
            match reinstate(holder) {
                Some(returner) => holders.push(returner),
                None => absent.push(Holder { wanted: false, ..*holder }),
            }
        }
        // For want of room it was held by its own machine. That one's return must not cost it its only other copy.
        if !holders.is_empty() && post.holders.iter().any(|holder| post.place == Place::Lost(holder.machine)) {
            holders.extend(absent);
        }
        Some(holders).filter(|holders| !holders.is_empty())
    }

    fn find(&self, lost: MachineId, job: &Job, members: &Members, heard_in: Option<View>) -> Finding {
        if self.awaited(job, members).next().is_some() || job.awaits_unsynced_tail(self.ranks.iter().copied(), members)
        {
            return Finding::Pending;
        }
        let cut = self.cut_by_returners(job, members, heard_in);
        let holders_of = |post: &Post| match post.sources(members).next() {
            Some(_) => Some(post.holders.clone()),
            None => self.reinstated(post, members, cut, heard_in),
        };
        let holders: Vec<_> = self.posts(job).map(holders_of).collect();
        let unavailable: Vec<_> = self.ranks.iter().zip(&holders).filter(|(_, found)| found.is_none()).collect();
        if unavailable.is_empty() {
            let holders = holders.into_iter().flatten().collect();
            Finding::Concluded(Verdict { lost, last: cut, ranks: self.ranks.clone(), holders })
        } else {
            Finding::Unavailable(unavailable.into_iter().map(|(rank, _)| *rank).collect())
        }
    }
}

impl Job {
    pub(in crate::cluster) fn open_determinant_recovery(&mut self, lost: MachineId, ranks: Vec<Rank>, view: View) {
        if self.determinant_recoveries.is_empty() {
            self.piggyback_cache = PiggybackCache::default();
        }
        self.determinant_recoveries
            .insert(lost, DeterminantRecovery { ranks, heard: BTreeMap::new(), logs: BTreeMap::new() });
        self.piggyback_collection_from = Some(view);
    }

    pub(in crate::cluster) fn hear_piggybacks(&mut self, piggybacks: &[Piggyback]) {
        piggybacks.iter().for_each(|piggyback| self.piggyback_cache.hear(piggyback));
    }

    /// Whether a lost rank's log at this live holder, ready or not, is just the one that its determinant recovery would go by.
    pub(in crate::cluster) fn has_whole_log(&self, rank: Rank, holder: MachineId, members: &Members) -> bool {
        let post = &self.posts[rank.0 as usize];
        let Place::Lost(lost) = post.place else { return false };
        self.determinant_recoveries.get(&lost).is_some_and(|determinant_recovery| {
            !post.borrowed
                && determinant_recovery.logs.contains_key(&(rank, holder))
                && determinant_recovery.awaited(self, members).next().is_none()
                && determinant_recovery.heard[&holder].batch == determinant_recovery.cut()
        })
    }

    pub(crate) fn has_determinant_recovery(&self, lost: MachineId) -> bool {
        self.determinant_recoveries.contains_key(&lost)
    }

    /// Whether a determinant recovery may need a piggyback collection that it has not had.
    pub(crate) fn lacks_piggyback_collection(&self) -> bool {
        self.piggyback_collection_from.is_some() && !self.determinant_recoveries.is_empty()
    }

    /// Whether it is known to.
    pub(crate) fn awaits_piggyback_collection(&self, members: &Members) -> bool {
        self.piggyback_collection_from.is_some()
            && self.determinant_recoveries.values().any(DeterminantRecovery::is_warned)
            && self.roster.iter().any(|machine| members.is_live(*machine))
    }

    /// The lost machines that `witness` has yet to report about.
    pub fn reports_due(&self, witness: MachineId, members: &Members) -> Vec<MachineId> {
        let awaits = |determinant_recovery: &DeterminantRecovery| {
            determinant_recovery.awaited(self, members).any(|awaited| awaited == witness)
        };
        // Every machine asks at every turn. Only one that has been given up before can be heir to another's memory.
        let is_heir = members.spec(witness).is_some_and(|spec| spec.process != witness);
        let held = self.posts.held_by(witness);
        let concerns = |determinant_recovery: &DeterminantRecovery| {
            is_heir || determinant_recovery.ranks.iter().any(|it| held.binary_search(it).is_ok())
        };
        self.determinant_recoveries.iter().filter(|(_, it)| concerns(it) && awaits(it)).map(|(lost, _)| *lost).collect()
    }

    /// Whether some determinant recovery has heard enough, or the job waits for copies, so that a replica report may have consequences.
    pub(in crate::cluster) fn has_findings(&self, members: &Members) -> bool {
        !self.unavailable.is_empty()
            || self.determinant_recoveries.values().any(|it| it.awaited(self, members).next().is_none())
    }

    pub(in crate::cluster) fn has_pending_determinant_recovery(&self, members: &Members) -> bool {
        self.determinant_recoveries
            .values()
            .any(|determinant_recovery| determinant_recovery.awaited(self, members).next().is_some())
            || self.awaits_piggyback_collection(members)
    }

    /// What can be concluded, if no departed machine has been heard from in a later view than `heard_in`.
    pub(in crate::cluster) fn verdicts(&self, members: &Members, heard_in: Option<View>) -> Vec<Verdict> {
        let findings = self
            .determinant_recoveries
            .iter()
            .map(|(lost, determinant_recovery)| determinant_recovery.find(*lost, self, members, heard_in));
        findings
            .filter_map(|finding| if let Finding::Concluded(verdict) = finding { Some(verdict) } else { None })
            .collect()
    }

    pub(in crate::cluster) fn enforce(
        &mut self,
        verdict: Verdict,
        id: JobId,
        members: &Members,
        view: View,
        changes: &mut Vec<Change>,
    ) {
        let Verdict { lost, last, ranks, holders } = verdict;
        let DeterminantRecovery { heard, logs, .. } =
            self.determinant_recoveries.remove(&lost).expect("a verdict is of an open inquest");
        let is_last =
            |entry: &Entry| ranks.contains(&entry.rank) && self.posts[entry.rank.0 as usize].epoch == entry.epoch;
        let piggyback = self.piggyback_cache.take(lost).unwrap_or_default().only(is_last);
        let mut ends = Vec::new();
        for (rank, holders) in ranks.into_iter().zip(holders) {
            let post = &mut self.posts[rank.0 as usize];
            for holder in holders.iter().filter(|holder| holder.wanted && !post.holders.contains(holder)) {
                let void = heard[&holder.machine].batch > last;
                self.unsynced_tails.accept((rank, post.epoch), holder, void, &piggyback, view);
            }
            // A holder that has nothing to take back has the log that counts, but for what the piggyback adds.
            let is_exact = |it: &&Holder| it.ready && heard.get(&it.machine).is_some_and(|said| said.batch <= last);
            let exact = holders.iter().filter(is_exact).filter_map(|holder| logs.get(&(rank, holder.machine)));
            let end = exact.max_by_key(|end| end.is_stable).map(|end| end.with(&piggyback, rank));
            if post.lost_with.is_none() || post.log_tip != end.map(|end| end.tip) {
                post.lost_with = Some(lost);
            }
            ends.push((rank, end));
            post.replace_holders(holders, members);
        }
        self.restore_lost(ends, view);
        changes.push(Change::DeterminantRecoveryConcluded { job: id, lost, last });
        changes.push(Change::Recalled { job: id, piggyback });
    }

    /// Frees the ranks of every determinant recovery that has heard enough. True if there was one.
    pub(in crate::cluster) fn conclude_determinant_recoveries(
        &mut self,
        id: JobId,
        members: &Members,
        view: View,
        changes: &mut Vec<Change>,
    ) -> bool {
        let findings: Vec<_> = self
            .determinant_recoveries
            .iter()
            .map(|(lost, determinant_recovery)| determinant_recovery.find(*lost, self, members, None))
            .collect();
        // A journal that is yet to turn up may depend on a piggyback that only its holder has heard.
        let is_complete = || {
            let is_unavailable = |post: &Post| post.is_in_doubt(members) && !matches!(post.place, Place::Lost(_));
            findings.iter().all(|finding| matches!(finding, Finding::Concluded(_)))
                && !self.awaits_piggyback_collection(members)
                && !self.posts.unplaced().any(|(_, post)| is_unavailable(post))
        };
        let must_wait = self.determinant_recoveries.values().any(DeterminantRecovery::is_warned) && !is_complete();
        let mut concluded = false;
        for finding in findings {
            match finding {
                Finding::Pending => {}
                Finding::Unavailable(ranks) => self.unavailable.extend(ranks),
                Finding::Concluded(verdict) if must_wait && self.determinant_recoveries[&verdict.lost].is_warned() => {}
                Finding::Concluded(verdict) => {
                    self.enforce(verdict, id, members, view, changes);
                    concluded = true;
                }
            }
        }
        concluded
    }
}
