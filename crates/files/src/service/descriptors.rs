//! The launcher's descriptors of the ranks' open files, as a cache: all ranks together may have more files open than one
//! process may.
//!
//! A file that is evicted stays open, in a [`Table`]. Opening it again by name would not do: another program may rename or
//! remove it or change its mode meanwhile, and only the same description is sure to hear of a failed write.

mod table;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::fs::{File, Metadata};
use std::io;
use std::path::PathBuf;
use std::rc::Rc;

use rustix::process::{Resource, getrlimit, setrlimit};

use self::table::{Number, Table};
use super::disk::link_to;

/// One of so many of the launcher's descriptors is for this. The rest are for links to machines, commands and locks.
const SHARE: usize = 4;
/// No request uses so many files at once.
const CAPACITY_MIN: usize = 8;

#[derive(Clone)]
pub(super) struct Descriptors(Rc<RefCell<Cache>>);

/// An open file description. It is closed when this is dropped.
pub(super) enum Descriptor {
    Cached(Descriptors, u64),
    /// It is never evicted.
    Fixed(Rc<File>),
}

#[derive(Default)]
struct Cache {
    /// How many descriptors a table may have, and how many the cache should.
    limit: usize,
    capacity: usize,
    entries: HashMap<u64, Entry>,
    /// The entries that have a descriptor here, by when they were last used.
    resident: BTreeMap<u64, (u64, Rc<File>)>,
    uses: u64,
    tables: Vec<Table>,
    /// A network file system may tell of a failed write when any descriptor of its file is closed.
    failure: Option<String>,
}

#[derive(Default)]
struct Entry {
    used_at: u64,
    /// Its table and its number there, from its first eviction on.
    stored: Option<(usize, Number)>,
}

impl Descriptors {
    /// Raises this process's limit as far as it may.
    pub fn new() -> Descriptors {
        let mut limit = getrlimit(Resource::Nofile);
        limit.current = limit.maximum;
        setrlimit(Resource::Nofile, limit).ok();
        Descriptors::with_limit(getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize))
    }

    pub fn with_limit(limit: usize) -> Descriptors {
        let capacity = (limit / SHARE).max(CAPACITY_MIN);
        Descriptors(Rc::new(RefCell::new(Cache { limit, capacity, ..Cache::default() })))
    }

    /// So many may be in use at once.
    pub fn capacity(&self) -> usize {
        self.0.borrow().capacity
    }

    pub fn add(&self, file: File) -> Descriptor {
        let mut cache = self.0.borrow_mut();
        cache.make_room();
        let key = cache.uses;
        cache.note_use(key, Rc::new(file));
        Descriptor::Cached(self.clone(), key)
    }

    /// What an eviction has heard of a failed write, for the user.
    pub fn failure(&self) -> Option<String> {
        self.0.borrow().failure.clone()
    }
}

impl Descriptor {
    /// It is not evicted while the result lasts.
    pub fn get(&self) -> Rc<File> {
        match self {
            Descriptor::Cached(cache, key) => cache.0.borrow_mut().get(*key),
            Descriptor::Fixed(file) => file.clone(),
        }
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.get().metadata()
    }

    /// As [`link_to`]. Use it at once, since it is void once [`CAPACITY_MIN`] other files have been used.
    pub fn link(&self) -> PathBuf {
        link_to(&self.get())
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        let Descriptor::Cached(cache, key) = self else { return };
        let mut cache = cache.0.borrow_mut();
        let Entry { used_at, stored } = cache.entries.remove(key).expect("a descriptor has an entry");
        cache.resident.remove(&used_at);
        if let Some((table, number)) = stored {
            cache.tables[table].close(number);
        }
    }
}

impl Cache {
    fn note_use(&mut self, key: u64, file: Rc<File>) {
        self.entries.entry(key).or_default().used_at = self.uses;
        self.resident.insert(self.uses, (key, file));
        self.uses += 1;
    }

    fn get(&mut self, key: u64) -> Rc<File> {
        let Entry { used_at, stored } = self.entries[&key];
        let file = match self.resident.remove(&used_at) {
            Some((_, file)) => file,
            None => Rc::new(self.fetch(stored.expect("only a stored descriptor is evicted"))),
        };
        self.note_use(key, file.clone());
        file
    }

    fn fetch(&mut self, (table, number): (usize, Number)) -> File {
        self.make_room();
        loop {
            if let Some(file) = self.tables[table].fetch(number) {
                return file;
            }
            assert!(self.evict_one(), "the launcher has no descriptor left; raise `ulimit -Hn` there, and attach");
        }
    }

    fn make_room(&mut self) {
        while self.resident.len() >= self.capacity && self.evict_one() {}
    }

    /// Takes the least recently used. False if all are in use, or cannot be stored.
    fn evict_one(&mut self) -> bool {
        let idle = || self.resident.values().filter(|(_, file)| Rc::strong_count(file) == 1);
        let Some((oldest, file)) = idle().next() else { return false };
        let entry = self.entries.get_mut(oldest).expect("a descriptor has an entry");
        entry.stored = entry.stored.or_else(|| table::store(&mut self.tables, file, self.limit));
        let Some(entry) = idle().map(|(key, _)| &self.entries[key]).find(|it| it.stored.is_some()) else {
            return false;
        };
        let (_, file) = self.resident.remove(&entry.used_at).expect("it is resident");
        if let Err(error) = table::close(Rc::into_inner(file).expect("it is idle")) {
            self.failure.get_or_insert(format!("cannot write one of the job's open files: {error}"));
        }
        true
    }
}

#[test]
fn an_evicted_file_stays_open_without_a_name_and_is_closed_with_its_descriptor() {
    use std::io::{Read, Write};
    let descriptors = Descriptors::with_limit(16);
    let pipes = Vec::from_iter((0..50).map(|_| std::io::pipe().unwrap()));
    let add = |(reader, writer)| (reader, descriptors.add(std::os::fd::OwnedFd::from(writer).into()));
    let pipes: Vec<(io::PipeReader, Descriptor)> = pipes.into_iter().map(add).collect();
    // The first is asked as on an older kernel.
    descriptors.0.borrow_mut().tables[0].pidfd = None;
    for (number, (_, writer)) in pipes.iter().enumerate() {
        writer.get().as_ref().write_all(&[number as u8]).unwrap();
        assert_eq!(descriptors.0.borrow().resident.len(), CAPACITY_MIN);
    }
    assert!(descriptors.0.borrow().tables.len() > 1);
    for (number, (mut reader, writer)) in pipes.into_iter().enumerate() {
        drop(writer);
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).unwrap();
        assert_eq!(bytes, [number as u8]);
    }
}
