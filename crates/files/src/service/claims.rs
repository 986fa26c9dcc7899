//! Who has made which name, where ranks and jobs take this computer's temporary folders for their own machine's.

use std::collections::{BTreeSet, HashMap};

use holdfast_sandbox::NameLocks;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};

use super::disk;
use crate::wire::Creation;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Claim {
    /// How ranks have made it, and which. Only a folder has several.
    makers: Option<(Creation, BTreeSet<u32>)>,
    /// The job holds the name against other jobs.
    is_held: bool,
    /// What the job uses in its place, since another job held it. It does so for good.
    alias: Option<Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Claims {
    pub by_name: HashMap<Vec<u8>, Claim>,
    locks: NameLocks,
}

fn exists(name: &[u8]) -> bool {
    disk::status_at(name, false).is_ok()
}

impl Claims {
    /// Goes on from another launcher's records.
    pub fn restore(&mut self, name: Vec<u8>, claim: Claim) {
        if claim.is_held {
            self.locks.lock(&name);
        }
        self.by_name.insert(name, claim);
    }

    /// Carries out [`crate::wire::Request::Claim`].
    pub fn claim(&mut self, rank: u32, name: &[u8], creation: Creation) -> Result<()> {
        match self.by_name.get_mut(name).and_then(|claim| claim.makers.as_mut()) {
            Some((_, ranks)) if ranks.contains(&rank) => Ok(()),
            Some((Creation::Folder, ranks)) if creation == Creation::Folder => {
                ranks.insert(rank);
                Ok(())
            }
            // Ranks that each mean a file of their own run the same code.
            Some((first, _)) if *first == creation || *first == Creation::Removal => Err(Errno::EXIST),
            Some(_) if matches!(creation, Creation::Replace | Creation::Removal) => Err(Errno::EXIST),
            Some(_) => Err(Errno::BUSY),
            None => {
                if matches!(creation, Creation::New | Creation::Folder) && exists(name) {
                    return Err(Errno::BUSY);
                }
                if name.starts_with(b"/proc/") && !self.hold(name) {
                    return Err(Errno::EXIST);
                }
                self.by_name.entry(name.into()).or_default().makers = Some((creation, [rank].into()));
                Ok(())
            }
        }
    }

    /// The name is gone.
    pub fn release(&mut self, name: &[u8]) {
        let Some(Claim { is_held, alias, .. }) = self.by_name.remove(name) else { return };
        if is_held {
            self.locks.unlock(name);
        }
        if alias.is_some() {
            self.by_name.insert(name.into(), Claim { alias, ..Claim::default() });
        }
    }

    /// Whether a folder that `rank` removes must stay, for other ranks that have made it too.
    pub fn leave_folder(&mut self, rank: u32, name: &[u8]) -> bool {
        let makers = self.by_name.get_mut(name).and_then(|claim| claim.makers.as_mut());
        makers.is_some_and(|(_, ranks)| ranks.len() > 1 && ranks.remove(&rank))
    }

    /// Carries out [`crate::wire::Request::Locate`].
    pub fn locate(&mut self, name: &[u8], creation: Option<Creation>) -> Vec<u8> {
        let is_settled = self.by_name.get(name).is_some_and(|claim| claim.is_held || claim.alias.is_some());
        let is_taken = match creation.filter(|_| !is_settled) {
            None => false,
            Some(creation) if creation == Creation::Replace || !exists(name) => !self.hold(name),
            // It may be an input of both jobs.
            Some(_) => self.locks.is_held_elsewhere(name),
        };
        if is_taken {
            let mut tag = [0; 4];
            rustix::rand::getrandom(&mut tag, rustix::rand::GetRandomFlags::empty()).ok();
            let alias = [name, format!(".job-{:08x}", u32::from_le_bytes(tag)).as_bytes()].concat();
            self.by_name.entry(name.into()).or_default().alias = Some(alias);
        }
        self.by_name.get(name).and_then(|claim| claim.alias.clone()).unwrap_or_else(|| name.into())
    }

    /// Of two jobs that try at once both may fail, which does no harm.
    fn hold(&mut self, name: &[u8]) -> bool {
        self.locks.lock(name);
        if self.locks.is_held_elsewhere(name) {
            self.locks.unlock(name);
            return false;
        }
        self.by_name.entry(name.into()).or_default().is_held = true;
        true
    }
}

#[test]
fn a_name_is_one_jobs_until_it_is_gone_also_under_another_launcher() {
    let name = format!("/dev/shm/claimed-{:?}", std::time::SystemTime::now()).into_bytes();
    let is_free = || Claims::default().locate(&name, Some(Creation::Add)) == name;
    let (mut first, mut second) = (Claims::default(), Claims::default());
    assert_eq!(first.locate(&name, Some(Creation::Replace)), name);
    first.by_name.drain().for_each(|(name, claim)| second.restore(name, claim));
    first.locks.unlock(&name);
    assert!(!is_free());
    second.release(&name);
    assert!(is_free());
}
