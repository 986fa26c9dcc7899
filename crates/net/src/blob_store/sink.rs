//! Where a pull's bytes go, and the buffer that they pass through.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use super::Place;
use super::delta;
use super::direct::{self, Aligned, HUGE_PAGE};
use super::parcel::STEP;
use crate::worker::lock;

/// A write to a disk costs a request, an interrupt and a wake-up whatever its size, and a huge page is one segment.
const WRITE: usize = HUGE_PAGE;
/// As many as a generation uses at once.
const KEPT_MAX: usize = 4;

/// Buffers between uses, since fresh pages are dear.
#[derive(Default)]
pub(super) struct Buffers(Mutex<Vec<Aligned>>);

/// Writes a file from its start, a step at a time.
pub(super) struct Sink<'a> {
    file: &'a File,
    place: Place,
    buffer: Aligned,
    /// Where the buffer goes afterwards.
    home: &'a Buffers,
    /// The bytes that are in the file, and those that wait in the buffer.
    written: u64,
    waiting: usize,
    length: u64,
    /// Of the pages so far, if they may serve as a base.
    pub hashes: Vec<u64>,
}

impl<'a> Sink<'a> {
    pub fn new(file: &'a File, place: Place, length: u64, home: &'a Buffers) -> Self {
        let buffer = if place == Place::Disk && length > STEP as u64 {
            let kept = lock(&home.0).pop();
            kept.unwrap_or_else(|| Aligned::new(WRITE))
        } else {
            Aligned::new(length.min(STEP as u64) as usize)
        };
        Self { file, place, buffer, home, written: 0, waiting: 0, length, hashes: Vec::new() }
    }

    /// How many bytes are still to come.
    pub fn left(&self) -> u64 {
        self.length - self.written - self.waiting as u64
    }

    /// Room for the next step, to be filled before [`Self::advance`].
    pub fn room(&mut self) -> &mut [u8] {
        let length = self.left().min(STEP as u64) as usize;
        &mut self.buffer[self.waiting..][..length]
    }

    pub fn advance(&mut self) -> io::Result<()> {
        let length = self.room().len();
        if matches!(self.place, Place::Disk | Place::Base) && self.length >= delta::LENGTH_MIN {
            self.hashes.extend(delta::hashes(&self.buffer[self.waiting..][..length]));
        }
        self.waiting += length;
        if self.waiting < self.buffer.len() && self.left() > 0 {
            return Ok(());
        }
        let bytes = &self.buffer[..std::mem::take(&mut self.waiting)];
        let offset = self.written;
        self.written += bytes.len() as u64;
        match self.place {
            Place::Disk => direct::write(self.file, bytes, offset),
            Place::Memory | Place::Scratch | Place::Base => self.file.write_all_at(bytes, offset),
        }
    }
}

impl Drop for Sink<'_> {
    fn drop(&mut self) {
        let mut kept = lock(&self.home.0);
        if self.buffer.len() == WRITE && kept.len() < KEPT_MAX {
            kept.push(std::mem::take(&mut self.buffer));
        }
    }
}
