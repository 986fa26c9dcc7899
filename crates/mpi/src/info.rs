//! Info objects: keys and values in the order in which they were first set.

use std::cell::RefCell;

use crate::abi;
use crate::handles::{self, Handle, object};

#[derive(Clone, Default)]
pub struct Hints(pub Vec<(Vec<u8>, Vec<u8>)>);

impl Hints {
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.0.iter().find(|entry| entry.0 == key).map(|entry| entry.1.as_slice())
    }

    pub fn set(&mut self, key: &[u8], value: &[u8]) {
        match self.0.iter_mut().find(|entry| entry.0 == key) {
            Some(entry) => entry.1 = value.to_vec(),
            None => self.0.push((key.to_vec(), value.to_vec())),
        }
    }
}

pub struct Info {
    handle: Handle<Info>,
    pub hints: RefCell<Hints>,
}
object!(Info, null: 0x1c00_0000, Info, "info object");

/// `MPI_INFO_ENV` is empty: its keys are optional, and most describe a machine that the rank may leave.
pub fn install() {
    handles::predefine(abi::INFO_ENV, |handle| Info { handle, hints: RefCell::default() });
}

/// A new handle for the program.
pub fn publish(hints: Hints) -> i32 {
    handles::give(&handles::create(|handle| Info { handle, hints: hints.into() }))
}
