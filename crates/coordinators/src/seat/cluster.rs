//! Questions and requests to the members of the etcd cluster.
//!
//! etcd knows a member by its address, which outlives a machine. So each member also has a *claim*: a key that
//! names the one incarnation that may run it.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use etcd_client::{Client, ConnectOptions, GetOptions, MemberAddOptions, TlsOptions};
use futures_util::future::select_ok;

use super::address::Address;
use crate::failure::{Failure, within};

const CLAIMS: &str = "holdfast/claims/";
/// A member that takes longer to describe itself is not counted on for a majority.
const ALIVE_LIMIT: Duration = Duration::from_millis(400);
const SURVEY_LIMIT: Duration = Duration::from_millis(1500);
const HEAD_START: Duration = Duration::from_millis(100);
const CHANGE_LIMIT: Duration = Duration::from_secs(3);

pub(super) type MemberId = u64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Member {
    pub id: MemberId,
    pub address: Address,
    pub voter: bool,
    /// Its etcd has announced itself to the cluster at some time.
    pub started: bool,
    /// The machine that may run it.
    pub claim: Option<u64>,
}

/// The membership, as a member in touch with a majority gave it.
pub(super) struct Survey {
    /// The member that answered, and where.
    pub witness: MemberId,
    pub at: Address,
    pub members: Vec<Member>,
}

pub(super) struct Cluster {
    tls: TlsOptions,
    clients: RefCell<HashMap<Address, Client>>,
}

impl Cluster {
    pub fn new(tls: TlsOptions) -> Cluster {
        Cluster { tls, clients: RefCell::default() }
    }

    pub async fn connect(&self, at: &Address) -> Result<Client, Failure> {
        let options = ConnectOptions::new().with_tls(self.tls.clone()).with_connect_timeout(SURVEY_LIMIT);
        Ok(Client::connect([at.client_url()], Some(options)).await?)
    }

    pub fn hang_up_except(&self, kept: Option<&Address>) {
        self.clients.borrow_mut().retain(|at, _| Some(at) == kept);
    }

    /// A connection is kept only after a success, since one to a lost machine never breaks by itself.
    async fn ask<T>(
        &self,
        at: &Address,
        limit: Duration,
        exchange: impl AsyncFnOnce(&mut Client) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let kept = self.clients.borrow_mut().remove(at);
        let mut client = match kept {
            Some(client) => client,
            None => self.connect(at).await?,
        };
        let answer = within(limit, exchange(&mut client)).await?;
        self.clients.borrow_mut().insert(at.clone(), client);
        Ok(answer)
    }

    pub async fn survey(&self, at: &Address) -> Result<Survey, Failure> {
        self.ask(at, SURVEY_LIMIT, async |client| {
            // The linearizable read comes first: etcd lists members from its own state, which is then current.
            let claims = client.get(CLAIMS, Some(GetOptions::new().with_prefix())).await?;
            let list = client.member_list().await?;
            let describe = |member: &etcd_client::Member| {
                let claim = claims.kvs().iter().find(|claim| claim.key() == claim_key(member.id()).as_bytes());
                Some(Member {
                    id: member.id(),
                    address: Address::from_peer_url(member.peer_urls().first()?)?,
                    voter: !member.is_learner(),
                    started: !member.name().is_empty(),
                    claim: claim.and_then(|claim| claim.value_str().ok()?.parse().ok()),
                })
            };
            let members = list.members().iter().map(describe).collect::<Option<_>>().ok_or(Failure::Malformed)?;
            Ok(Survey { witness: list.header().ok_or(Failure::Malformed)?.member_id(), at: at.clone(), members })
        })
        .await
    }

    /// The first survey that any of `candidates` gives, and that `counts`.
    pub async fn survey_any(&self, candidates: &[Address], counts: &dyn Fn(&Survey) -> bool) -> Option<Survey> {
        if candidates.is_empty() {
            return None;
        }
        // Whoever answered last has a head start, which spares the others a handshake at every look.
        let favoured = candidates.iter().find(|at| self.clients.borrow().contains_key(at));
        let surveys = candidates.iter().map(|at| {
            Box::pin(async move {
                if favoured.is_some_and(|favoured| favoured != at) {
                    tokio::time::sleep(HEAD_START).await;
                }
                self.survey(at).await.ok().filter(counts).ok_or(())
            })
        });
        Some(select_ok(surveys).await.ok()?.0)
    }

    pub async fn leader(&self, at: &Address) -> Result<MemberId, Failure> {
        self.ask(at, SURVEY_LIMIT, async |client| Ok(client.status().await?.leader())).await
    }

    pub async fn is_leader(&self, at: &Address) -> bool {
        let status = self.ask(at, SURVEY_LIMIT, async |client| Ok(client.status().await?)).await;
        status.is_ok_and(|status| status.header().is_some_and(|it| it.member_id() == status.leader()))
    }

    /// The member that answers at that address and follows a leader.
    pub async fn member_at(&self, at: &Address) -> Option<MemberId> {
        let status = self.ask(at, ALIVE_LIMIT, async |client| Ok(client.status().await?)).await;
        Some(status.ok().filter(|status| status.leader() != 0)?.header()?.member_id())
    }

    /// Whether the voter at that address names other members than these.
    pub async fn is_stale(&self, at: &Address, members: &[Member]) -> bool {
        let list = self.ask(at, ALIVE_LIMIT, async |client| Ok(client.member_list().await?)).await;
        let current = BTreeSet::from_iter(members.iter().map(|it| it.id));
        list.is_ok_and(|list| current != list.members().iter().map(|it| it.id()).collect())
    }

    pub async fn claim(&self, at: &Address, member: MemberId, machine: u64) -> Result<(), Failure> {
        let (key, machine) = (claim_key(member), machine.to_string());
        self.ask(at, CHANGE_LIMIT, async |client| Ok(client.put(key, machine, None).await.map(drop)?)).await
    }

    pub async fn disclaim(&self, at: &Address, member: MemberId) -> Result<(), Failure> {
        self.ask(at, CHANGE_LIMIT, async |client| Ok(client.delete(claim_key(member), None).await.map(drop)?)).await
    }

    pub async fn add_learner(&self, at: &Address, newcomer: &Address) -> Result<MemberId, Failure> {
        self.ask(at, CHANGE_LIMIT, async |client| {
            let added =
                client.member_add([newcomer.peer_url()], Some(MemberAddOptions::new().with_is_learner())).await?;
            Ok(added.member().ok_or(Failure::Malformed)?.id())
        })
        .await
    }

    pub async fn promote(&self, at: &Address, member: MemberId) -> Result<(), Failure> {
        self.ask(at, CHANGE_LIMIT, async |client| Ok(client.member_promote(member).await.map(drop)?)).await
    }

    pub async fn remove(&self, at: &Address, member: MemberId) -> Result<(), Failure> {
        self.ask(at, CHANGE_LIMIT, async |client| Ok(client.member_remove(member).await.map(drop)?)).await?;
        self.disclaim(at, member).await
    }

    pub async fn move_leader(&self, leader: &Address, heir: MemberId) -> Result<(), Failure> {
        self.ask(leader, CHANGE_LIMIT, async |client| Ok(client.move_leader(heir).await.map(drop)?)).await
    }
}

fn claim_key(member: MemberId) -> String {
    format!("{CLAIMS}{member:016x}")
}
