//! One set of checkpoints: its objects, and the index that vouches for every byte of them.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};

use holdfast_format::{Unreadable, from_stored, from_stored_since, split, to_stored};
use holdfast_protocol::types::manifest::{Holding, Parcel, Seed};
use holdfast_protocol::{MachineId, Rank, Stamp};
use holdfast_wire::Object;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::store::Store;

const INDEX: &str = "index";

/// Written last: a set without it does not count.
#[derive(Debug, Serialize, Deserialize)]
pub struct Index {
    /// See `Cut::stamp`.
    pub cut: Stamp,
    /// By rank: what its replica had, and then its image and the log that it owes.
    pub ranks: Vec<Object>,
    /// Where the job keeps the launcher's checkpoint, and the undo log that leads back to it.
    pub undo_folder: OsString,
}

/// A rank, ready to be started.
pub struct Unpacked<T = File> {
    /// Where it stands, and what it replays first.
    pub seed: Seed,
    /// None if it has exited.
    pub image: Option<T>,
    /// None if it owes nothing.
    pub owed: Option<T>,
}

/// A set that may or may not exist yet. All calls block, and damage is an error of the kind `InvalidData`.
pub struct Set<'a> {
    pub(crate) store: &'a dyn Store,
    pub(crate) name: String,
}

/// Counts and sums what is written through it.
struct Summing<'a>(&'a mut dyn Write, u64, crc32fast::Hasher);

impl Write for Summing<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.0.write(bytes)?;
        self.1 += length as u64;
        self.2.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn summed(sink: &mut dyn Write, write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<(u64, u32)> {
    let mut summing = Summing(sink, 0, crc32fast::Hasher::new());
    write(&mut summing).map(|()| (summing.1, summing.2.finalize()))
}

impl Set<'_> {
    /// Adds a rank. `copy` writes out one of its parcels. Each `replica` has its own object, since one may be late.
    pub fn put_rank(
        &self,
        replica: MachineId,
        holding: &Holding,
        mut copy: impl FnMut(Parcel, &mut dyn Write) -> io::Result<()>,
    ) -> io::Result<Object> {
        let (name, mut parts) = (format!("rank-{}-{:x}", holding.rank, replica.0), Vec::new());
        self.store.put(&self.key(&name), &mut |sink| {
            parts.push(summed(sink, |sink| sink.write_all(&to_stored(holding)))?);
            for parcel in holding.manifest.parcels() {
                parts.push(summed(sink, |sink| copy(parcel, sink))?);
            }
            Ok(())
        })?;
        Ok(Object { name, parts })
    }

    /// Makes the set count, if the store has all of it.
    pub fn publish(&self, index: &Index) -> io::Result<()> {
        let sizes = self.store.sizes(&self.name)?;
        if let Some(short) = index.ranks.iter().find(|object| sizes.get(&object.name) != Some(&object.size())) {
            return Err(self.damaged(&short.name));
        }
        let bytes = to_stored(index);
        let bytes = [&crc32fast::hash(&bytes).to_le_bytes(), &bytes[..]].concat();
        self.store.put(&self.key(INDEX), &mut |sink| sink.write_all(&bytes))
    }

    /// Fails with `NotFound` if the set was never published.
    pub fn index(&self) -> io::Result<Index> {
        self.decode(INDEX, &self.checked_index()?)
    }

    /// The set's format and its [`Index::undo_folder`]. Of a set in format 1 nothing else can be read.
    pub fn origin(&self) -> io::Result<(u8, OsString)> {
        type IndexOfFormat1 = (u64, Vec<(String, Vec<(u64, u32)>)>, OsString);
        let bytes = self.checked_index()?;
        match split(&bytes).0 {
            1 => Ok((1, from_stored_since::<IndexOfFormat1>(1, &bytes).map_err(|_| self.damaged(INDEX))?.2)),
            format => Ok((format, self.decode::<Index>(INDEX, &bytes)?.undo_folder)),
        }
    }

    fn decode<T: DeserializeOwned>(&self, name: &str, bytes: &[u8]) -> io::Result<T> {
        from_stored(bytes).map_err(|cause| if cause == Unreadable::Damaged { self.damaged(name) } else { cause.into() })
    }

    fn checked_index(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.store.get(&self.key(INDEX))?.read_to_end(&mut bytes)?;
        let checked =
            bytes.split_first_chunk().filter(|(sum, rest)| u32::from_le_bytes(**sum) == crc32fast::hash(rest));
        checked.map(|(_, rest)| rest.to_vec()).filter(|rest| !rest.is_empty()).ok_or_else(|| self.damaged(INDEX))
    }

    /// Reads one rank into what `create` makes.
    pub fn unpack<T: Write>(&self, rank: Rank, create: impl Fn() -> io::Result<T>) -> io::Result<Unpacked<T>> {
        let index = self.index()?;
        let object = index.ranks.get(rank.0 as usize).ok_or_else(|| self.damaged(INDEX))?;
        let (mut next_part, mut bytes) = (self.parts_of(object)?, Vec::new());
        next_part(&mut bytes)?;
        let holding: Holding = self.decode(&object.name, &bytes)?;
        let mut read = |_| create().and_then(|mut file| next_part(&mut file).map(|()| file));
        let image = holding.manifest.image.map(&mut read).transpose()?;
        let owed = holding.manifest.owed.map(&mut read).transpose()?;
        Ok(Unpacked { seed: holding.into_seed(index.cut).ok_or_else(|| self.damaged(&object.name))?, image, owed })
    }

    /// Reads one rank, and keeps nothing.
    pub fn check(&self, rank: Rank) -> io::Result<()> {
        self.unpack(rank, || Ok(io::sink())).map(drop)
    }

    /// Deletes it, whole or not. Whatever else has been put there stays.
    pub fn remove(&self) -> io::Result<()> {
        let is_hex = |digits: &str| u64::from_str_radix(digits, 16).is_ok();
        let is_rank = |name: &str| matches!(Vec::from_iter(name.split('-'))[..], ["rank", rank, machine] if is_hex(rank) && is_hex(machine));
        let is_own = |name: &&String| match Vec::from_iter(name.split('.'))[..] {
            [name, draft, "part"] => is_hex(draft) && (name == INDEX || is_rank(name)),
            _ => is_rank(name),
        };
        let all = match self.store.sizes(&self.name) {
            Err(error) if error.kind() == ErrorKind::NotADirectory => return Ok(()),
            all => all?,
        };
        let mut own = Vec::from_iter(all.keys().filter(is_own).cloned());
        if all.contains_key(INDEX) && (!own.is_empty() || self.checked_index().is_ok()) {
            own.insert(0, INDEX.into());
        }
        self.store.remove(&self.name, &own)
    }

    /// Returns what copies and checks the object's next part.
    fn parts_of(&self, object: &Object) -> io::Result<impl FnMut(&mut dyn Write) -> io::Result<()>> {
        let is_damage = |error: &io::Error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData);
        let source = self.store.get(&self.key(&object.name));
        let mut source = source.map_err(|error| if is_damage(&error) { self.damaged(&object.name) } else { error })?;
        let mut parts = object.parts.iter();
        Ok(move |sink: &mut dyn Write| {
            let expected = *parts.next().ok_or_else(|| self.damaged(&object.name))?;
            let mut part = io::BufReader::with_capacity(1 << 18, source.by_ref().take(expected.0));
            let found = summed(sink, |sink| io::copy(&mut part, sink).map(drop))?;
            if found == expected { Ok(()) } else { Err(self.damaged(&object.name)) }
        })
    }

    fn key(&self, name: &str) -> String {
        format!("{}/{name}", self.name)
    }

    fn damaged(&self, name: &str) -> io::Error {
        io::Error::new(ErrorKind::InvalidData, format!("{} is damaged or missing", self.key(name)))
    }
}

#[cfg(test)]
mod tests {
    use holdfast_protocol::Epoch;
    use holdfast_protocol::types::manifest::Manifest;

    use super::*;
    use crate::store::Folder;

    #[test]
    fn removing_a_set_leaves_what_others_have_put_there() {
        let folder = tempfile::tempdir().unwrap();
        let store = Folder(folder.path().into());
        let keys = ["own/index", "own/rank-0-1f", "own/rank-1-2e.9c.part", "own/notes", "other/index"];
        keys.iter().for_each(|key| store.put(key, &mut |sink| sink.write_all(b"bytes")).unwrap());
        ["own", "other"].into_iter().for_each(|name| Set { store: &store, name: name.into() }.remove().unwrap());
        assert_eq!(keys.map(|key| folder.path().join(key).exists()), [false, false, false, true, true]);
    }

    #[test]
    fn a_sound_object_from_another_set_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let (store, rank) = (Folder(folder.path().into()), Rank(0));
        let manifest = Manifest { image: Some(Parcel { rank, epoch: Epoch(0), serial: 1 }), ..Manifest::default() };
        let holding = Holding { rank, manifest, journal: Default::default(), settled: 8, global_rollbacks: 0 };
        let [old, new] = ["old", "new"].map(|name| {
            let set = Set { store: &store, name: name.into() };
            let object = set.put_rank(MachineId(1), &holding, |_, sink| write!(sink, "the {name} image")).unwrap();
            let path = folder.path().join(set.key(&object.name));
            set.publish(&Index { cut: 8, ranks: vec![object], undo_folder: OsString::new() }).unwrap();
            set.check(rank).unwrap();
            (set, path)
        });
        std::fs::copy(old.1, new.1).unwrap();
        assert_eq!(new.0.check(rank).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
