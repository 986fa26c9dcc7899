//! Reads and writes. But for a non-blocking collective, each is over when the call that starts it returns.

use holdfast_mpi_bindings::call;

use super::arguments::{Address, Count, Opened, Out, Statuses};
use crate::abi::{self, Status};
use crate::buffer::Buffer;
use crate::error::{Result, ensure, error};
use crate::file::{Direction, Place};
use crate::header::{Header, Traffic};
use crate::progress;
use crate::request::{self, Work};

fn status_of(bytes: usize) -> Status {
    Status::new(abi::ANY_SOURCE, abi::ANY_TAG, bytes)
}

/// The non-blocking form of each of a file's ways to access it.
mod start {
    use super::*;

    pub fn access(file: &Opened, direction: Direction, place: Place, data: Buffer) -> Result<Work> {
        file.access(direction, place, &data).map(status_of).map(|status| Work::Over(status, 0))
    }

    pub fn access_together(file: &Opened, direction: Direction, place: Place, data: Buffer) -> Result<Work> {
        let (context, own) = (file.comm.context(Traffic::Collective), file.comm.local.peer(file.comm.rank));
        let moved = file.0.clone().start_together(direction, place, data)?;
        let receipt = async move { Ok(Some(Header::new(context, own, 0, moved.await?))) };
        Ok(Work::Ticket(progress::spawn_with_status(None, receipt)))
    }
}

/// The blocking and non-blocking calls, or the blocking call and both halves, of one direction and place.
macro_rules! accesses {
    ($($direction:ident, |$($offset:ident)?| $place:expr, $access:ident: $blocking:ident $(, later $immediate:ident)?
        $(, split $begin:ident $end:ident)?;)*) => {$(
        #[allow(non_snake_case, reason = "named as the MPI call is")]
        mod $blocking {
            use super::*;

            #[call($blocking)]
            fn blocking<C: Count>(
                file: Opened, $($offset: i64,)? buffer: Address, count: C, datatype: i32, status: Statuses,
            ) -> Result {
                let bytes = file.$access(Direction::$direction, $place, &buffer.items(count, datatype)?)?;
                status.put(0, status_of(bytes));
                Ok(())
            }

            accesses!(@later $direction, |$($offset)?| $place; $($immediate $access)?);
            accesses!(@split $direction, |$($offset)?| $place; $($begin $end)?);
        }
    )*};
    (@$form:ident $direction:ident, |$($offset:ident)?| $place:expr;) => {};
    (@later $direction:ident, |$($offset:ident)?| $place:expr; $name:ident $access:ident) => {
        #[call($name)]
        fn immediate<C: Count>(
            file: Opened, $($offset: i64,)? buffer: Address, count: C, datatype: i32, request: Out<i32>,
        ) -> Result {
            let work = start::$access(&file, Direction::$direction, $place, buffer.items(count, datatype)?)?;
            request.set(request::of(file.comm.clone(), work))
        }
    };
    (@split $direction:ident, |$($offset:ident)?| $place:expr; $begin:ident $end:ident) => {
        #[call($begin)]
        fn begin<C: Count>(file: Opened, $($offset: i64,)? buffer: Address, count: C, datatype: i32) -> Result {
            ensure!(file.begun.get().is_none(), Io, "another split collective is under way on this file");
            let bytes = file.access_together(Direction::$direction, $place, &buffer.items(count, datatype)?)?;
            file.begun.set(Some(status_of(bytes)));
            Ok(())
        }

        #[call($end)]
        fn end(file: Opened, _buffer: usize, status: Statuses) -> Result {
            file.begun.take().map(|begun| status.put(0, begun)).ok_or_else(|| error!(Io, "no split collective has begun"))
        }
    };
}

accesses! {
    Read, |offset| Place::At(offset), access: File_read_at, later File_iread_at;
    Write, |offset| Place::At(offset), access: File_write_at, later File_iwrite_at;
    Read, |offset| Place::At(offset), access_together: File_read_at_all, later File_iread_at_all,
        split File_read_at_all_begin File_read_at_all_end;
    Write, |offset| Place::At(offset), access_together: File_write_at_all, later File_iwrite_at_all,
        split File_write_at_all_begin File_write_at_all_end;
    Read, | | Place::Individual, access: File_read, later File_iread;
    Write, | | Place::Individual, access: File_write, later File_iwrite;
    Read, | | Place::Individual, access_together: File_read_all, later File_iread_all,
        split File_read_all_begin File_read_all_end;
    Write, | | Place::Individual, access_together: File_write_all, later File_iwrite_all,
        split File_write_all_begin File_write_all_end;
    Read, | | Place::Shared, access: File_read_shared, later File_iread_shared;
    Write, | | Place::Shared, access: File_write_shared, later File_iwrite_shared;
    Read, | | Place::Ordered, access_together: File_read_ordered, split File_read_ordered_begin File_read_ordered_end;
    Write, | | Place::Ordered, access_together: File_write_ordered, split File_write_ordered_begin File_write_ordered_end;
}
