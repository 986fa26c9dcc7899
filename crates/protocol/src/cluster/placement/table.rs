//! Every rank's post, indexed by machine, with a record of what the last log entry changed.

use serde::{Deserialize, Serialize, Serializer};
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Index, IndexMut};

use crate::cluster::Post;
use crate::cluster::placement::machine_index::Parts;
use crate::types::ids::*;

/// A slice of posts, by rank. Changing one by its index costs the same in any job; borrowing them all to change some
/// costs a copy of all. The index is as of the last `reindex`, with which every log entry ends.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Vec<Post>")]
pub struct Posts {
    all: Vec<Post>,
    index: Parts,
    /// As the index has them: the posts that have been borrowed singly, and all if they have been borrowed together.
    borrowed: BTreeMap<Rank, Post>,
    all_borrowed: Option<Vec<Post>>,
    changed: Vec<Rank>,
}

impl From<Vec<Post>> for Posts {
    fn from(all: Vec<Post>) -> Posts {
        let mut index = Parts::default();
        index.enter((0..).map(Rank).zip(&all), true);
        Posts { all, index, ..Posts::default() }
    }
}

impl Serialize for Posts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.all.serialize(serializer)
    }
}

impl Posts {
    /// The ranks that run on a machine.
    pub fn hosted_by(&self, machine: MachineId) -> &[Rank] {
        &self.index.of(machine).hosted
    }

    /// The ranks whose home a machine is.
    pub fn residents_of(&self, machine: MachineId) -> &[Rank] {
        &self.index.of(machine).residents
    }

    /// The ranks that list a machine among their holders.
    pub fn held_by(&self, machine: MachineId) -> &[Rank] {
        &self.index.of(machine).held
    }

    /// The ranks that run nowhere.
    pub fn unplaced(&self) -> impl Iterator<Item = (Rank, &Post)> {
        self.index.unplaced.iter().map(|rank| (*rank, &self.all[rank.0 as usize]))
    }

    /// The ranks whose posts the last log entry changed, or one of whose holders it removed.
    pub fn changed(&self) -> &[Rank] {
        &self.changed
    }

    pub(in crate::cluster) fn parts(&self) -> &Parts {
        assert!(self.borrowed.is_empty() && self.all_borrowed.is_none(), "the index is out of date");
        &self.index
    }

    pub(in crate::cluster) fn get_mut(&mut self, at: usize) -> Option<&mut Post> {
        (at < self.all.len()).then(|| &mut self[at])
    }

    pub(in crate::cluster) fn note_departure(&mut self, machine: MachineId) {
        self.changed.extend(&self.index.of(machine).held);
    }

    pub(in crate::cluster) fn begin_log_entry(&mut self) {
        self.changed.clear();
    }

    /// Brings the index up to date. True if some machine has thereby got its first part in the job, or lost its last.
    pub(in crate::cluster) fn reindex(&mut self) -> bool {
        let mut before = std::mem::take(&mut self.borrowed);
        for ((rank, old), new) in (0..).map(Rank).zip(self.all_borrowed.take().unwrap_or_default()).zip(&self.all) {
            if old != *new {
                before.entry(rank).or_insert(old);
            }
        }
        before.retain(|rank, old| *old != self.all[rank.0 as usize]);
        let posts = before.iter().flat_map(|(rank, old)| [old, &self.all[rank.0 as usize]]);
        let machines = posts.flat_map(|post| post.holders.iter().map(|holder| holder.machine).chain(post.host()));
        let mut machines: Vec<_> = machines.collect();
        machines.sort_unstable();
        machines.dedup();
        let had_part: Vec<_> = machines.into_iter().map(|machine| (machine, self.has_part(machine))).collect();
        self.index.enter(before.iter().map(|(rank, old)| (*rank, old)), false);
        self.index.enter(before.keys().map(|rank| (*rank, &self.all[rank.0 as usize])), true);
        self.changed.extend(before.keys());
        self.changed.sort();
        self.changed.dedup();
        had_part.into_iter().any(|(machine, had)| had != self.has_part(machine))
    }

    fn has_part(&self, machine: MachineId) -> bool {
        self.index.of(machine).hosts_or_holds()
    }
}

impl Deref for Posts {
    type Target = [Post];

    fn deref(&self) -> &[Post] {
        &self.all
    }
}

impl DerefMut for Posts {
    fn deref_mut(&mut self) -> &mut [Post] {
        self.all_borrowed.get_or_insert_with(|| self.all.clone());
        &mut self.all
    }
}

impl Index<usize> for Posts {
    type Output = Post;

    fn index(&self, at: usize) -> &Post {
        &self.all[at]
    }
}

impl IndexMut<usize> for Posts {
    fn index_mut(&mut self, at: usize) -> &mut Post {
        if self.all_borrowed.is_none() {
            self.borrowed.entry(Rank(at as u32)).or_insert_with(|| self.all[at].clone());
        }
        &mut self.all[at]
    }
}

impl<'a> IntoIterator for &'a Posts {
    type Item = &'a Post;
    type IntoIter = std::slice::Iter<'a, Post>;

    fn into_iter(self) -> Self::IntoIter {
        self.all.iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{Holder, Job, JobSpec, Place};

    #[test]
    fn the_index_follows_posts_however_they_are_borrowed() {
        let mut posts = Job::new(JobSpec { size: 5, ..JobSpec::default() }.into()).posts;
        let (one, two) = (MachineId(1), MachineId(2));
        posts[3].place = Place::On(one);
        posts.iter_mut().skip(3).for_each(|post| post.holders.push(Holder { machine: two, ready: true, wanted: true }));
        posts[1].place = Place::On(one);
        assert!(posts.reindex());
        assert_eq!((posts.changed(), posts.hosted_by(one)), (&[1, 3, 4].map(Rank)[..], &[1, 3].map(Rank)[..]));
        assert_eq!(posts.index, Posts::from(posts.to_vec()).index);

        posts.begin_log_entry();
        posts[0].place = Place::Waiting;
        (posts[3].place, posts[3].home) = (Place::On(two), Some(one));
        assert!(!posts.reindex());
        assert_eq!(posts.changed(), [Rank(3)]);
        assert_eq!(posts.index, Posts::from(posts.to_vec()).index);
    }
}
