//! Deciding, once, which outcomes of a lost machine count.
//!
//! A machine has at most one batch of outcomes in flight, and lets nothing that depends on it out until every recipient
//! has it. So the last batch counts if every recipient that is still there has it, and otherwise nothing depends on it.
//! Holders testify only after they have fenced the machine, so its process cannot add to what they say.

use std::collections::BTreeMap;

use super::{Change, Holder, Job, Members, Origin, Place, Post, Testimony};
use crate::ids::*;
use crate::marks::mark;

#[derive(Clone, Debug)]
pub(super) struct Inquest {
    ranks: Vec<Rank>,
    heard: BTreeMap<MachineId, Testimony>,
}

enum Finding {
    Pending,
    Stranded(Vec<Rank>),
    /// The last batch that counts, and each rank's holders.
    Concluded(Batch, Vec<Vec<Holder>>),
}

/// The live holders; and if none of them is ready, those that were given up but have come back alive.
fn witnesses<'a>(post: &'a Post, members: &'a Members) -> impl Iterator<Item = MachineId> + 'a {
    let needs_returners = post.sources(members).next().is_none();
    let asked = move |holder: &&Holder| needs_returners || members.is_live(holder.machine);
    post.holders.iter().filter(asked).filter_map(|holder| members.heir_to_memory(holder.machine))
}

impl Inquest {
    pub fn new(ranks: Vec<Rank>) -> Inquest {
        Inquest { ranks, heard: BTreeMap::new() }
    }

    pub fn hear(&mut self, witness: MachineId, testimony: &Testimony) {
        self.heard.entry(witness).or_insert_with(|| testimony.clone());
    }

    fn posts<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = &'a Post> {
        self.ranks.iter().map(|rank| &job.posts[rank.0 as usize])
    }

    fn awaited<'a>(&'a self, job: &'a Job, members: &'a Members) -> impl Iterator<Item = MachineId> + 'a {
        self.posts(job).flat_map(|post| witnesses(post, members)).filter(|witness| !self.heard.contains_key(witness))
    }

    fn cut(&self) -> Batch {
        let last = self.heard.values().map(|testimony| testimony.batch).max().unwrap_or(0);
        let mut recipients = self.heard.values().filter(|said| said.batch == last).flat_map(|said| &said.recipients);
        let missed = recipients.any(|recipient| self.heard.get(recipient).is_some_and(|said| said.batch < last));
        last - Batch::from(missed)
    }

    /// The holders that a rank with no ready one can be restored from after all. Every one of them must be back, or
    /// the machine might have sent later batches to those that are not.
    fn reinstated(&self, post: &Post, members: &Members, cut: Batch) -> Option<Vec<Holder>> {
        let mut holders = Vec::new();
        for holder in &post.holders {
            let machine = members.heir_to_memory(holder.machine)?;
            let said = &self.heard[&machine];
            if holder.ready && said.batch >= cut && (said.batch == 0 || said.received_as == holder.machine) {
                holders.push(Holder { machine, ready: true, wanted: true });
                mark("a holder that was given up is reinstated");
            }
        }
        (!holders.is_empty()).then_some(holders)
    }

    fn find(&self, job: &Job, members: &Members) -> Finding {
        if self.awaited(job, members).next().is_some() {
            return Finding::Pending;
        }
        let cut = self.cut();
        let holders_of = |post: &Post| match post.sources(members).next() {
            Some(_) => Some(post.holders.clone()),
            None => self.reinstated(post, members, cut),
        };
        let holders: Vec<_> = self.posts(job).map(holders_of).collect();
        let stranded: Vec<_> = self.ranks.iter().zip(&holders).filter(|(_, found)| found.is_none()).collect();
        if stranded.is_empty() {
            Finding::Concluded(cut, holders.into_iter().flatten().collect())
        } else {
            Finding::Stranded(stranded.into_iter().map(|(rank, _)| *rank).collect())
        }
    }
}

impl Job {
    /// The lost machines that `witness` has yet to testify about.
    pub fn summonses(&self, witness: MachineId, members: &Members) -> Vec<MachineId> {
        let awaits = |inquest: &Inquest| inquest.awaited(self, members).any(|awaited| awaited == witness);
        self.inquests.iter().filter(|(_, inquest)| awaits(inquest)).map(|(lost, _)| *lost).collect()
    }

    /// Frees the ranks of every inquest that has heard enough. True if there was one.
    pub(super) fn conclude_inquests(&mut self, id: JobId, members: &Members, changes: &mut Vec<Change>) -> bool {
        let findings: Vec<_> =
            self.inquests.iter().map(|(lost, inquest)| (*lost, inquest.find(self, members))).collect();
        let mut concluded = false;
        for (lost, finding) in findings {
            match finding {
                Finding::Pending => {}
                Finding::Stranded(ranks) => self.stranded.extend(ranks),
                Finding::Concluded(last, holders) => {
                    let inquest = self.inquests.remove(&lost).expect("listed above");
                    for (rank, holders) in inquest.ranks.into_iter().zip(holders) {
                        let post = &mut self.posts[rank.0 as usize];
                        post.holders = holders;
                        post.renew(Place::Waiting, Origin::Failure);
                    }
                    changes.push(Change::InquestConcluded { job: id, lost, last });
                    concluded = true;
                }
            }
        }
        concluded
    }
}
