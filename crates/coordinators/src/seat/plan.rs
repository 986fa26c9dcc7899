//! The next change that brings etcd's membership closer to the roster. No I/O.
//!
//! One rule stands above the rest: after any step, the voters just seen alive are a majority of all voters.

use std::time::Duration;

use super::address::Address;
use super::cluster::{Member, MemberId};
use crate::Seat;

/// etcd takes one learner at a time, so one that never catches up must make way.
const LEARNER_PATIENCE: Duration = Duration::from_secs(30);
/// How long a dismissed voter waits for the invitation of a successor.
const SUCCESSOR_PATIENCE: Duration = Duration::from_secs(15);
/// A live voter is not dismissed on a roster that may be about to change again, as after a cold start.
const RETIRE_AFTER: Duration = Duration::from_millis(300);
/// A leader that has to go, and reaches no seat that stays, lets another voter try after this long.
const PASS_ON_AFTER: Duration = Duration::from_secs(3);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Remove(MemberId),
    Invite(Seat),
    Promote(MemberId),
    /// The leader itself has to go, and first passes the lead to this member.
    HandOver(MemberId),
}

pub(super) struct Situation<'a> {
    /// Seats that were invited longest ago, or never, come first.
    pub roster: &'a [Seat],
    pub members: &'a [Member],
    pub alive: &'a [MemberId],
    /// Those of the living whose disks have come back at another member's address. They vote, and must be replaced.
    pub moved: &'a [MemberId],
    pub leader: MemberId,
    /// How long the members have stayed as they are.
    pub members_age: Duration,
    /// How long the roster has.
    pub roster_age: Duration,
    /// How long the leader has led.
    pub leader_age: Duration,
}

/// Whether `member` is run by the machine that the roster has at its address.
pub(super) fn is_seated(member: &Member, roster: &[Seat]) -> bool {
    roster.iter().any(|seat| Address::of(seat) == member.address && member.claim == Some(seat.id))
}

/// Whether there is nothing to do, whoever is alive.
pub(super) fn is_settled(members: &[Member], roster: &[Seat]) -> bool {
    members.len() == roster.len() && members.iter().all(|member| member.voter && is_seated(member, roster))
}

impl Situation<'_> {
    pub fn next_step(&self) -> Option<Step> {
        if self.roster.is_empty() {
            return None;
        }
        let unwanted = || self.members.iter().filter(|member| !self.is_wanted(member));
        // The dead go first: each one raises the majority, and makes a newcomer wait for its answer.
        if let Some(member) = unwanted().find(|member| !member.voter || !self.is_alive(member)) {
            return (!member.voter || self.has_majority(0, -1)).then_some(Step::Remove(member.id));
        }
        if let Some(learner) = self.members.iter().find(|member| !member.voter) {
            return if self.members_age > LEARNER_PATIENCE {
                Some(Step::Remove(learner.id))
            } else {
                let ready = learner.started && self.is_alive(learner) && self.has_majority(1, 1);
                ready.then_some(Step::Promote(learner.id))
            };
        }
        let vacant = |seat: &&Seat| self.members.iter().all(|member| member.address != Address::of(seat));
        let invitation = self.roster.iter().find(vacant).cloned().map(Step::Invite);
        // A successor is seated before a live voter leaves, unless it has had its chance.
        if invitation.is_some() && self.roster_age < SUCCESSOR_PATIENCE || self.roster_age < RETIRE_AFTER {
            return invitation;
        }
        let heir = self.members.iter().find(|member| self.is_wanted(member) && self.is_alive(member));
        let retirement = match (unwanted().min_by_key(|member| member.id == self.leader), heir) {
            (Some(leaver), Some(heir)) if leaver.id == self.leader => Some(Step::HandOver(heir.id)),
            (Some(leaver), Some(_)) if self.has_majority(-1, -1) => Some(Step::Remove(leaver.id)),
            _ => None,
        };
        retirement.or(invitation).or_else(|| self.next_leaver().filter(|_| heir.is_none()).map(Step::HandOver))
    }

    /// Links of etcd are not relayed, so another voter may reach a seat that the leader does not. Each gets its turn.
    fn next_leaver(&self) -> Option<MemberId> {
        let others = self.alive.iter().copied().filter(|id| *id != self.leader);
        let next = others.min_by_key(|id| id.wrapping_sub(self.leader));
        next.filter(|_| self.leader_age.min(self.roster_age) > PASS_ON_AFTER)
    }

    fn is_alive(&self, member: &Member) -> bool {
        member.id == self.leader || self.alive.contains(&member.id)
    }

    /// A live voter at a seat's address is kept under any claim: its agent has a new id and is about to adopt it.
    fn is_wanted(&self, member: &Member) -> bool {
        // A leader may lead from another address, if its disk has come back there.
        let adoptable = member.voter && self.alive.contains(&member.id) && !self.moved.contains(&member.id);
        is_seated(member, self.roster)
            || adoptable && self.roster.iter().any(|seat| Address::of(seat) == member.address)
    }

    /// Whether the live voters would be a majority after those changes to their number and to that of all voters.
    fn has_majority(&self, more_alive: isize, more_voters: isize) -> bool {
        let voters = || self.members.iter().filter(|member| member.voter);
        let alive = voters().filter(|member| self.is_alive(member)).count();
        2 * (alive as isize + more_alive) > voters().count() as isize + more_voters
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seat(id: u64, port: u16) -> Seat {
        Seat { id, host: "host".into(), port }
    }

    /// Member `n` is at port `n` and claimed by machine `n`.
    fn voters(count: u16) -> Vec<Member> {
        let voter = |n: u16| {
            let id = n.into();
            Member { id, address: Address::new("host", n), voter: true, started: true, claim: Some(id) }
        };
        (1..=count).map(voter).collect()
    }

    fn step(roster: &[Seat], members: &[Member], alive: &[MemberId]) -> Option<Step> {
        let age = Duration::from_secs(1);
        Situation { roster, members, alive, moved: &[], leader: 1, members_age: age, roster_age: age, leader_age: age }
            .next_step()
    }

    #[test]
    fn the_dead_leave_before_a_newcomer_enters_and_the_living_after() {
        let roster = [seat(1, 1), seat(2, 2), seat(4, 4)];
        assert_eq!(step(&roster, &voters(3), &[1, 2]), Some(Step::Remove(3)));
        assert_eq!(step(&roster, &voters(3), &[1, 2, 3]), Some(Step::Invite(seat(4, 4))));
        assert_eq!(step(&roster, &voters(4), &[1, 2, 3, 4]), Some(Step::Remove(3)));
    }

    #[test]
    fn a_new_incarnation_keeps_a_live_member_but_never_inherits_a_dead_one() {
        let roster = [seat(1, 1), seat(2, 2), seat(33, 3)];
        assert_eq!(step(&roster, &voters(3), &[1, 2, 3]), None);
        assert_eq!(step(&roster, &voters(3), &[1, 2]), Some(Step::Remove(3)));
    }

    #[test]
    fn no_step_costs_the_majority() {
        let members = voters(5);
        for listed in 1..32u16 {
            for living in (1..32u64).step_by(2).filter(|living| living.count_ones() >= 3) {
                let roster: Vec<_> =
                    (1..=5).filter(|n| listed >> (n - 1) & 1 == 1).map(|n| seat(n.into(), n)).collect();
                let mut alive: Vec<_> = (1..=5).filter(|n| living >> (n - 1) & 1 == 1).collect();
                let mut members = members.clone();
                while let Some(Step::Remove(gone)) = step(&roster, &members, &alive) {
                    members.retain(|member| member.id != gone);
                    alive.retain(|id| *id != gone);
                    assert!(2 * alive.len() > members.len(), "roster {listed:05b}, alive {living:05b}");
                }
            }
        }
    }

    #[test]
    fn leavers_take_turns_to_lead_while_none_reaches_a_seat_that_stays() {
        let (roster, members, age) = ([seat(4, 4)], voters(4), Duration::from_secs(4));
        let step = |leader, leader_age| {
            let alive = &[1, 2, 3];
            Situation {
                roster: &roster,
                members: &members,
                alive,
                moved: &[],
                leader,
                members_age: age,
                roster_age: age,
                leader_age,
            }
            .next_step()
        };
        assert_eq!([1, 2, 3].map(|leader| step(leader, age)), [2, 3, 1].map(|next| Some(Step::HandOver(next))));
        assert_eq!(step(1, Duration::ZERO), None);
    }

    #[test]
    fn a_leader_whose_address_another_machine_has_taken_hands_over() {
        assert_eq!(step(&[seat(11, 1), seat(2, 2), seat(3, 3)], &voters(3), &[2, 3]), Some(Step::HandOver(2)));
    }

    #[test]
    fn voters_at_each_others_addresses_count_for_the_majority_and_are_replaced() {
        let (roster, members, age) = ([seat(1, 1), seat(22, 2), seat(33, 3)], voters(3), Duration::from_secs(1));
        let (roster, members, alive, moved) = (&roster[..], &members[..], &[1, 2, 3][..], &[2, 3][..]);
        let (members_age, roster_age, leader_age) = (age, age, age);
        let situation = Situation { roster, members, alive, moved, leader: 1, members_age, roster_age, leader_age };
        assert_eq!(situation.next_step(), Some(Step::Remove(2)));
    }

    #[test]
    fn a_leader_hands_over_instead_of_removing_itself() {
        assert_eq!(step(&[seat(2, 2)], &voters(2), &[1, 2]), Some(Step::HandOver(2)));
    }
}
