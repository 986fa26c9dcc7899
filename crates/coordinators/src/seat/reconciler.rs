//! Carries out the plan. Only the agent beside etcd's leader changes the membership, so changes come one at a time.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use super::address::Address;
use super::cluster::{Cluster, Member, MemberId, Survey};
use super::plan::{self, Situation, Step};
use crate::Seat;
use crate::failure::Failure;

/// A leader that the roster dropped and that has not handed over by now has lost its agent.
const USURP_AFTER: Duration = Duration::from_secs(2);
/// A member that the roster has dropped is given twice as long to answer as the others took, and this.
const LAST_CALL: Duration = Duration::from_millis(50);
/// A voter whose disk hangs still answers. It counts as dead if it has not applied a change of the members in this time: it cannot
/// vote, and a newcomer's etcd would believe its list, and exit.
const STALE_AFTER: Duration = Duration::from_secs(3);

/// A value, and since when it has been that.
struct Aged<T> {
    value: T,
    since: Instant,
}

impl<T: Clone + PartialEq> Aged<Vec<T>> {
    fn new() -> Self {
        Aged { value: Vec::new(), since: Instant::now() }
    }

    fn age_of(&mut self, value: &[T]) -> Duration {
        if self.value != value {
            *self = Aged { value: value.to_vec(), since: Instant::now() };
        }
        self.since.elapsed()
    }
}

pub(super) struct Reconciler {
    roster: Aged<Vec<Seat>>,
    members: Aged<Vec<Member>>,
    leader: Aged<Vec<MemberId>>,
    /// When each seat of the roster was last invited from here.
    invited: HashMap<u64, Instant>,
}

impl Reconciler {
    pub fn new() -> Reconciler {
        Reconciler { roster: Aged::new(), members: Aged::new(), leader: Aged::new(), invited: HashMap::new() }
    }

    /// Takes at most one step, given a survey by this agent's own etcd. Returns whether more may be due soon.
    pub async fn tend(
        &mut self,
        cluster: &Cluster,
        survey: &Survey,
        me: Option<u64>,
        mut roster: Vec<Seat>,
    ) -> Result<bool, Failure> {
        let Survey { witness: mine, at: local, members } = survey;
        let (roster_age, members_age) = (self.roster.age_of(&roster), self.members.age_of(members));
        if roster.is_empty() || plan::is_settled(members, &roster) {
            return Ok(false);
        }
        let me = me.filter(|me| roster.iter().any(|seat| seat.id == *me));
        if let Some(me) = me.filter(|me| members.iter().any(|member| member.id == *mine && member.claim != Some(*me))) {
            // The survey came through this member, so it is part of the live cluster and as current as any.
            cluster.claim(local, *mine, me).await?;
            return Ok(true);
        }
        let leader = cluster.leader(local).await?;
        let leader_age = self.leader.age_of(&[leader]);
        if leader != *mine {
            let stray = members.iter().find(|member| member.id == leader && !plan::is_seated(member, &roster));
            if let Some(stray) = stray.filter(|_| me.is_some() && roster_age.min(members_age) > USURP_AFTER) {
                cluster.move_leader(&stray.address, *mine).await?;
            }
            return Ok(true);
        }

        let (alive, moved) = find_alive(cluster, members, &roster, members_age > STALE_AFTER).await;
        self.invited.retain(|id, _| roster.iter().any(|seat| seat.id == *id));
        roster.sort_by_key(|seat| self.invited.get(&seat.id).copied());
        let situation = Situation {
            roster: &roster,
            members,
            alive: &alive,
            moved: &moved,
            leader,
            members_age,
            roster_age,
            leader_age,
        };
        let Some(step) = situation.next_step() else { return Ok(true) };
        tracing::debug!(?step, "changing the seats");
        match step {
            Step::Remove(member) => cluster.remove(local, member).await?,
            Step::Promote(member) => cluster.promote(local, member).await?,
            Step::HandOver(heir) => cluster.move_leader(local, heir).await?,
            Step::Invite(seat) => {
                self.invited.insert(seat.id, Instant::now());
                let member = cluster.add_learner(local, &Address::of(&seat)).await?;
                cluster.claim(local, member, seat.id).await?;
            }
        }
        Ok(true)
    }
}

/// The members that answer, and those of them that do so at another's address. One that the roster has dropped is most
/// likely dead, so it is not waited out.
async fn find_alive(
    cluster: &Cluster,
    members: &[Member],
    roster: &[Seat],
    must_be_current: bool,
) -> (Vec<MemberId>, Vec<MemberId>) {
    let is_listed = |member: &Member| roster.iter().any(|seat| Address::of(seat) == member.address);
    let answers = members.iter().map(|member| async move {
        let answered = if member.started { cluster.member_at(&member.address).await } else { None };
        let is_checked = answered.is_some() && member.voter && must_be_current;
        (member, if is_checked && cluster.is_stale(&member.address, members).await { None } else { answered })
    });
    let mut answers: FuturesUnordered<_> = answers.collect();
    let (began, mut alive, mut moved) = (Instant::now(), Vec::new(), Vec::new());
    let mut awaited = members.iter().filter(|member| is_listed(member)).count();
    let mut limit = None;
    while let Ok(Some((member, answered))) =
        timeout(limit.map_or(Duration::MAX, |it: Duration| it.saturating_sub(began.elapsed())), answers.next()).await
    {
        let answered = answered.filter(|id| members.iter().any(|it| it.id == *id));
        moved.extend(answered.filter(|id| *id != member.id));
        alive.extend(answered.filter(|id| !alive.contains(id)));
        awaited -= usize::from(is_listed(member));
        // Without a majority, the next step depends on the others.
        if awaited == 0 && 2 * alive.len() > members.len() {
            limit.get_or_insert(2 * began.elapsed() + LAST_CALL);
        }
    }
    (alive, moved)
}
