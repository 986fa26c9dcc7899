//! Reading and writing through a view.

use std::fs;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::rc::Rc;

use super::{File, View, exchange, failure, mode};
use crate::buffer::Buffer;
use crate::collective::{Round, spread};
use crate::datatype::external;
use crate::error::{Result, ensure};

#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    Read,
    Write,
}

/// Where an access begins.
#[derive(Clone, Copy)]
pub enum Place {
    /// So many elementary types into the view.
    At(i64),
    Individual,
    Shared,
    /// At the shared pointer, after the lower ranks' data.
    Ordered,
}

impl File {
    pub(super) fn require(&self, direction: Direction) -> Result {
        match direction {
            Direction::Read => ensure!(self.mode & mode::WRONLY == 0, Access, "the file is open only for writing"),
            Direction::Write => ensure!(self.mode & mode::RDONLY == 0, ReadOnly, "the file is open only for reading"),
        }
        Ok(())
    }

    /// As [`File::access`], by all ranks. It follows all that any rank did to the file before, and precedes all that any
    /// does afterwards. The standard promises neither, but ROMIO's two-phase accesses give both, and HDF5 counts on that.
    pub fn access_together(&self, direction: Direction, place: Place, data: &Buffer) -> Result<usize> {
        self.barrier()?;
        let moved = self.access(direction, place, data);
        self.barrier().and(moved)
    }

    /// Gives how many bytes of the buffer were read or written.
    pub fn access(&self, direction: Direction, place: Place, data: &Buffer) -> Result<usize> {
        let (moved, end) = self.transfer(direction, &self.extent(direction, place, data)?, data)?;
        if let Place::Individual = place {
            self.position.set(end);
        }
        Ok(moved)
    }

    /// Starts [`File::access_together`]. The future gives what that gives.
    pub fn start_together(
        self: Rc<Self>,
        direction: Direction,
        place: Place,
        data: Buffer,
    ) -> Result<impl Future<Output = Result<usize>>> {
        let extent = self.extent(direction, place, &data)?;
        if let Place::Individual = place {
            self.position.set(extent.position + extent.bytes);
        }
        let round = Round::next(&self.comm).overlapping(&self.comm);
        let between_barriers = async move |round: &Round| {
            spread::barrier(round).await;
            let moved = self.transfer(direction, &extent, &data);
            spread::barrier(round).await;
            moved.map(|(moved, _)| moved)
        };
        Ok(async move { round.run(between_barriers).await? })
    }

    /// Checks an access and finds its place, which may move the shared pointer.
    fn extent(&self, direction: Direction, place: Place, data: &Buffer) -> Result<Extent> {
        self.require(direction)?;
        let view = self.current_view();
        let bytes =
            if view.is_external() { data.count() * data.layout().measure(external::size) } else { data.bytes() } as u64;
        ensure!(bytes.is_multiple_of(view.unit()), Io, "the data are not a whole number of the view's elementary type");
        let is_sequential = self.mode & mode::SEQUENTIAL != 0;
        ensure!(
            !is_sequential || matches!(place, Place::Shared | Place::Ordered),
            Unsupported,
            "the file is sequential"
        );
        let position = match place {
            Place::At(offset) => self.seek_from(0, offset, super::SEEK_SET)?,
            Place::Individual => self.position.get(),
            Place::Shared => self.shared.advance(bytes)?,
            Place::Ordered => {
                let (first, all) = (self.shared.agree(&self.comm)?, exchange(&self.comm, Ok(bytes))?);
                self.shared.shift(first, first + all.iter().sum::<u64>());
                first + all[..self.comm.rank].iter().sum::<u64>()
            }
        };
        Ok(Extent { view, position, bytes })
    }

    /// Gives how many bytes of the buffer were read or written, and the position after them.
    fn transfer(&self, direction: Direction, extent: &Extent, data: &Buffer) -> Result<(usize, u64)> {
        let &Extent { ref view, position, bytes } = extent;
        if bytes == 0 || view.is_empty() {
            return Ok((0, position));
        }
        self.atomically(|| {
            let mut cursor = Cursor { file: &self.descriptor, view, position, result: Ok(()) };
            let moved = if direction == Direction::Read { cursor.read(data, bytes) } else { cursor.write(data, bytes) };
            cursor.result.map(|()| (moved, cursor.position)).map_err(failure(&self.path))
        })
    }
}

/// The part of a view that an access covers.
struct Extent {
    view: Rc<View>,
    position: u64,
    bytes: u64,
}

/// A position in a view. After a failure it does nothing more.
struct Cursor<'a> {
    file: &'a fs::File,
    view: &'a View,
    position: u64,
    result: io::Result<()>,
}

impl Cursor<'_> {
    /// Passes over `bytes`, and gives `act` each run of them: its place among those, and its offset in the file.
    fn advance(&mut self, bytes: usize, mut act: impl FnMut(&fs::File, std::ops::Range<usize>, u64) -> io::Result<()>) {
        let mut done = 0;
        while done < bytes && self.result.is_ok() {
            let (offset, room) = self.view.locate(self.position);
            let length = room.min((bytes - done) as u64);
            self.result = act(self.file, done..done + length as usize, offset);
            (done, self.position) = (done + length as usize, self.position + length);
        }
    }

    fn write(&mut self, data: &Buffer, bytes: u64) -> usize {
        let is_external = self.view.is_external();
        let mut write =
            |piece: &[u8]| self.advance(piece.len(), |file, run, offset| file.write_all_at(&piece[run], offset));
        if is_external {
            let mut packed = vec![0; bytes as usize];
            data.pack_external(&mut packed);
            write(&packed);
        } else {
            data.stream_out(&[], &mut Vec::new(), write);
        }
        data.bytes()
    }

    fn read(&mut self, data: &Buffer, wanted: u64) -> usize {
        let size = (&mut self.file).seek(SeekFrom::End(0)).unwrap_or_else(|problem| {
            self.result = Err(problem);
            0
        });
        let (bytes, is_external) =
            (wanted.min(self.view.end(size).saturating_sub(self.position)) as usize, self.view.is_external());
        let mut read = |piece: &mut [u8]| {
            self.advance(piece.len(), |file, run, offset| file.read_exact_at(&mut piece[run], offset))
        };
        if is_external {
            let mut packed = vec![0; bytes];
            read(&mut packed);
            return data.unpack_external(&packed);
        }
        data.stream_in(bytes, &mut Vec::new(), read);
        bytes
    }
}
