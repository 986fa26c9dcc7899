//! An image being written: contents go straight into the buffer, and the tables follow at the end.

use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

use holdfast_image_format::addresses::PAGE;
use holdfast_image_format::{Descriptor, Header, MAGIC, Record, Region, Resume, Run, Source, SourceKind, Span};

use crate::buffer::Buffer;
use crate::error::Failure;
use crate::scratch::{Scratch, Table};

/// Limits on what a process may have. Linux allows 65,530 mappings by default.
pub const DESCRIPTORS_MAX: usize = 1 << 16;
const REGIONS_MAX: usize = 1 << 17;
const SOURCES_MAX: usize = 1 << 16;
const RUNS_MAX: usize = 1 << 22;
const NAME_BYTES_MAX: usize = 1 << 23;

pub struct Draft<'a> {
    pub scratch: &'a Scratch,
    pub descriptors: Table<'a, Descriptor>,
    pub regions: Table<'a, Region>,
    pub sources: Table<'a, Source>,
    /// The inode of each source.
    inodes: Table<'a, u64>,
    runs: Table<'a, Run>,
    /// The first run of the region or source being saved.
    first_open_run: usize,
    names: Table<'a, u8>,
    buffer: Buffer<'a>,
    length: u64,
}

impl<'a> Draft<'a> {
    pub fn new(buffer: BorrowedFd<'a>, scratch: &'a Scratch) -> Result<Draft<'a>, Failure> {
        Ok(Draft {
            scratch,
            descriptors: scratch.table(DESCRIPTORS_MAX)?,
            regions: scratch.table(REGIONS_MAX)?,
            sources: scratch.table(SOURCES_MAX)?,
            inodes: scratch.table(SOURCES_MAX)?,
            runs: scratch.table(RUNS_MAX)?,
            first_open_run: 0,
            names: scratch.table(NAME_BYTES_MAX)?,
            buffer: Buffer::open(buffer)?,
            length: PAGE,
        })
    }

    pub fn buffer_descriptor(&self) -> RawFd {
        self.buffer.file.as_raw_fd()
    }

    /// Finds a source by inode and name. The device is no use: `maps` and `stat` disagree on it for some file systems.
    pub fn find_source(&self, kind: SourceKind, inode: u64, name: &[u8]) -> Option<u64> {
        let is_named = |source: &Source| self.names[source.name.range()].strip_suffix(b"\0") == Some(name);
        let mut sources = self.sources.iter().zip(self.inodes.iter());
        sources.position(|(source, &its)| its == inode && source.kind == kind && is_named(source)).map(|at| at as u64)
    }

    /// Adds a source, with the runs saved since the last region or source.
    pub fn add_source(&mut self, inode: u64, name: &[u8], source: Source) -> Result<u64, Failure> {
        let span = Span { start: self.names.len() as u64, length: name.len() as u64 + 1 };
        name.iter().chain(b"\0").try_for_each(|&byte| self.names.push(byte).map(drop))?;
        self.inodes.push(inode)?;
        let runs = self.close_runs();
        self.sources.push(Source { name: span, runs, ..source })
    }

    /// Adds a region, with the runs saved since the last region or source.
    pub fn add_region(&mut self, region: Region) -> Result<(), Failure> {
        let runs = self.close_runs();
        self.regions.push(Region { runs, ..region }).map(drop)
    }

    fn close_runs(&mut self) -> Span {
        self.length = self.length.next_multiple_of(PAGE);
        let first = std::mem::replace(&mut self.first_open_run, self.runs.len());
        Span::between(first as u64, self.runs.len() as u64)
    }

    pub fn save_bytes(&mut self, position: u64, bytes: &[u8]) -> Result<(), Failure> {
        // SAFETY: a slice is readable.
        unsafe { self.save(position, Span { start: bytes.as_ptr() as u64, length: bytes.len() as u64 }) }
    }

    /// As [`Self::save_bytes`], but in a run of their own.
    pub fn save_apart(&mut self, position: u64, bytes: &[u8]) -> Result<(), Failure> {
        let contents = Span { start: self.length, length: bytes.len() as u64 };
        self.buffer.write(contents.start, bytes)?;
        self.length = contents.end();
        self.runs.push(Run { position, contents }).map(drop)
    }

    /// Saves what is at `addresses` as the contents of `position` in the coming region or source.
    ///
    /// # Safety
    /// The addresses must be readable.
    pub unsafe fn save(&mut self, position: u64, addresses: Span) -> Result<(), Failure> {
        if addresses.length == 0 {
            return Ok(());
        }
        let contents = Span { start: self.length, length: addresses.length };
        // SAFETY: the caller's promise.
        unsafe { self.buffer.copy(contents.start, addresses.start, addresses.length) }?;
        self.length = contents.end();
        match self.runs[self.first_open_run..].last_mut() {
            Some(last) if last.position + last.contents.length == position => last.contents.length += contents.length,
            _ => drop(self.runs.push(Run { position, contents })?),
        }
        Ok(())
    }

    /// Writes the tables and the header, and returns the image's length.
    pub fn finish(self, resume: Resume) -> Result<u64, Failure> {
        let Draft { scratch, mut buffer, mut length, .. } = self;
        let mut append = |bytes: &[u8]| {
            let span = Span { start: length, length: bytes.len() as u64 };
            length = span.end();
            buffer.write(span.start, bytes).map(|()| span)
        };
        let header = Header {
            magic: MAGIC,
            resume,
            sources: append(encode(scratch, &self.sources)?)?,
            descriptors: append(encode(scratch, &self.descriptors)?)?,
            regions: append(encode(scratch, &self.regions)?)?,
            runs: append(encode(scratch, &self.runs)?)?,
            names: append(&self.names)?,
            length,
        };
        buffer.write(0, encode(scratch, &[header])?)?;
        Ok(length)
    }
}

fn encode<'a, T: Record>(scratch: &'a Scratch, records: &[T]) -> Result<&'a [u8], Failure> {
    let length = records.len() * T::SIZE;
    let bytes = scratch.bytes(length + 1)?;
    records.iter().fold(&mut *bytes, |rest, record| record.put(rest));
    Ok(&bytes[..length])
}
