//! Where a pull's bytes go, and the buffer that they pass through.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::Place;
use super::delta;
use super::direct::{self, Buffer, Buffers};
use super::parcel::STEP;

/// Writes a file from its start, a step at a time.
pub(super) struct Sink<'a> {
    file: &'a File,
    place: Place,
    buffer: Buffer<'a>,
    /// The bytes that are in the file, and those that wait in the buffer.
    written: u64,
    waiting: usize,
    length: u64,
    /// Of the pages so far, if they may serve as a base.
    pub hashes: Vec<u64>,
}

impl<'a> Sink<'a> {
    pub fn new(file: &'a File, place: Place, length: u64, buffers: &'a Buffers) -> Self {
        let buffer = buffers.for_pieces_of(length, place == Place::Disk);
        Self { file, place, buffer, written: 0, waiting: 0, length, hashes: Vec::new() }
    }

    /// How many bytes are still to come.
    pub fn left(&self) -> u64 {
        self.length - self.written - self.waiting as u64
    }

    /// Room for the next step, to be filled before [`Self::advance`].
    pub fn room(&mut self) -> &mut [u8] {
        let length = self.left().min(STEP as u64) as usize;
        &mut self.buffer.bytes[self.waiting..][..length]
    }

    pub fn advance(&mut self) -> io::Result<()> {
        let length = self.room().len();
        if matches!(self.place, Place::Disk | Place::Base) && self.length >= delta::LENGTH_MIN {
            self.hashes.extend(delta::hashes(&self.buffer.bytes[self.waiting..][..length]));
        }
        self.waiting += length;
        if self.waiting < self.buffer.bytes.len() && self.left() > 0 {
            return Ok(());
        }
        let bytes = &self.buffer.bytes[..std::mem::take(&mut self.waiting)];
        let offset = self.written;
        self.written += bytes.len() as u64;
        match self.place {
            Place::Disk => direct::write(self.file, bytes, offset),
            Place::Memory | Place::Scratch | Place::Base => self.file.write_all_at(bytes, offset),
        }
    }
}
