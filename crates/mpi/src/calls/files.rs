//! Opening files, their views and pointers, and asking about them.

use holdfast_mpi_bindings::{call, local};

use super::arguments::{Array, Count, Nullable, Opened, Out, Text, committed};
use crate::datatype::Type;
use crate::error::{Result, ensure, error};
use crate::file::{self, File, View, mode};
use crate::group;
use crate::handles::{self, Object};
use crate::info::{self, Info};

const DISPLACEMENT_CURRENT: i64 = -54_278_278;
const MAX_DATAREP_STRING: usize = 128;

/// Errors that concern no open file go to the handler of `MPI_FILE_NULL`.
fn unopened(call: impl FnOnce() -> Result) -> Result {
    call().map_err(|error| error.on(Some(File::NULL)))
}

#[call(File_open)]
fn open(comm: i32, name: Text, mode: i32, info: Nullable<Info>, new: Out<usize>) -> Result {
    new.put(0);
    unopened(|| {
        let file = File::open(&handles::find(comm)?, name.bytes()?, mode)?;
        adopt_hints(&file, info);
        new.set(handles::give(&file) as u32 as usize)
    })
}

#[call(File_close)]
fn close(file: Out<usize>) -> Result {
    unopened(|| {
        let opened = handles::find::<File>(file::handle_of(file.get()))?;
        let result = opened.close();
        file.put(0);
        handles::release(&opened).and(result)
    })
}

#[call(File_delete)]
fn delete(name: Text, _info: Nullable<Info>) -> Result {
    unopened(|| file::delete(name.bytes()?))
}

#[call(File_set_size)]
fn set_size(file: Opened, size: i64) -> Result {
    file.resize(size.length()? as u64, true)
}

#[call(File_preallocate)]
fn preallocate(file: Opened, size: i64) -> Result {
    file.resize(size.length()? as u64, false)
}

#[call(File_get_size)]
fn get_size(file: Opened, size: Out<u64>) -> Result {
    size.set(file.size()?)
}

#[call(File_sync)]
fn sync(file: Opened) -> Result {
    file.sync()
}

#[local(File_get_group)]
fn get_group(file: Opened, group: Out<i32>) -> Result {
    group.set(group::publish(file.comm.local.clone()))
}

#[local(File_get_amode)]
fn get_amode(file: Opened, mode: Out<i32>) -> Result {
    mode.set(file.mode)
}

/// Hints can be read back, and none changes what the library does.
fn adopt_hints(file: &File, info: Nullable<Info>) {
    for (key, value) in info.0.map(|info| info.hints.borrow().0.clone()).unwrap_or_default() {
        file.hints.borrow_mut().set(&key, &value);
    }
}

#[call(File_set_info)]
fn set_info(file: Opened, info: Nullable<Info>) -> Result {
    adopt_hints(&file, info);
    file.barrier()
}

#[local(File_get_info)]
fn get_info(file: Opened, info: Out<i32>) -> Result {
    info.set(info::publish(file.hints.borrow().clone()))
}

#[call(File_set_view)]
fn set_view(
    file: Opened,
    displacement: i64,
    elementary: i32,
    file_type: i32,
    representation: Text,
    info: Nullable<Info>,
) -> Result {
    // As in ROMIO. Programs count on accesses through the new view following all those through the old one.
    file.barrier()?;
    let displacement = if displacement == DISPLACEMENT_CURRENT {
        ensure!(file.mode & mode::SEQUENTIAL != 0, Arg, "MPI_DISPLACEMENT_CURRENT is for sequential files");
        file.current_view().locate(file.shared_position()?).0
    } else {
        u64::try_from(displacement).map_err(|_| error!(Arg, "the displacement {displacement} is negative"))?
    };
    let (elementary, file_type) = (committed(elementary)?, committed(file_type)?);
    let is_read_only = file.mode & mode::RDONLY != 0;
    file.set_view(View::new(displacement, elementary, file_type, representation.bytes()?, is_read_only)?);
    adopt_hints(&file, info);
    Ok(())
}

#[local(File_get_view)]
fn get_view(
    file: Opened,
    displacement: Out<u64>,
    elementary: Out<i32>,
    file_type: Out<i32>,
    representation: Array<u8>,
) -> Result {
    let view = file.current_view();
    representation.write_text(MAX_DATAREP_STRING, view.representation.as_bytes())?;
    elementary.put(handles::give(&view.elementary));
    file_type.put(handles::give(&view.file_type));
    displacement.set(view.displacement)
}

#[local(File_get_type_extent, File_get_type_extent_c)]
fn get_type_extent(file: Opened, datatype: Type, extent: Out<u64>) -> Result {
    extent.set(file.current_view().layout_of(&datatype).extent() as u64)
}

#[call(File_set_atomicity)]
fn set_atomicity(file: Opened, is_atomic: bool) -> Result {
    file.is_atomic.set(is_atomic);
    file.barrier()
}

#[local(File_get_atomicity)]
fn get_atomicity(file: Opened, flag: Out<i32>) -> Result {
    flag.set(file.is_atomic.get().into())
}

#[call(File_seek)]
fn seek(file: Opened, offset: i64, whence: i32) -> Result {
    file.seek_from(file.position.get(), offset, whence).map(|position| file.position.set(position))
}

#[call(File_seek_shared)]
fn seek_shared(file: Opened, offset: i64, whence: i32) -> Result {
    file.seek_shared(offset, whence)
}

#[local(File_get_position)]
fn get_position(file: Opened, offset: Out<u64>) -> Result {
    offset.set(file.position.get() / file.current_view().unit())
}

#[call(File_get_position_shared)]
fn get_position_shared(file: Opened, offset: Out<u64>) -> Result {
    offset.set(file.shared_position()? / file.current_view().unit())
}

#[local(File_get_byte_offset)]
fn get_byte_offset(file: Opened, offset: i64, byte: Out<u64>) -> Result {
    let view = file.current_view();
    byte.set(view.locate((offset.length()? as u64).saturating_mul(view.unit())).0)
}

#[local(Register_datarep, Register_datarep_c)]
fn register_datarep(name: Text, read: usize, write: usize, _extent: usize, _state: usize) -> Result {
    unopened(|| {
        ensure!(read == 0 && write == 0, Conversion, "Holdfast does not support conversion functions");
        file::register_representation(name.bytes()?)
    })
}
