//! Making windows, asking about them, and opening and closing their epochs.

use std::rc::Rc;

use holdfast_mpi_bindings::{call, local};

use super::arguments::{Address, Array, Count, Nullable, Out, Text};
use super::environment::{alloc_mem, free_mem};
use crate::abi;
use crate::communicator::Comm;
use crate::error::{Result, ensure, error};
use crate::group::{self, Group};
use crate::handles::{self, Object};
use crate::info::{self, Hints, Info};
use crate::window::{Lock, Memory, Win, Window, flavor};

const LOCK_EXCLUSIVE: i32 = 234;
const LOCK_SHARED: i32 = 235;
const MODE_NOCHECK: i32 = 1024;
const MODE_NOPRECEDE: i32 = 8192;
const MODE_NOSUCCEED: i32 = 16384;
/// Those three, `MPI_MODE_NOSTORE` and `MPI_MODE_NOPUT`.
const ALL_MODES: i32 = 31 << 10;

/// The standard's hints and their defaults. They can be set and read back, and none changes what the library does.
const HINTS: [(&str, &str); 6] = [
    ("no_locks", "false"),
    ("accumulate_ordering", "rar,raw,war,waw"),
    ("accumulate_ops", "same_op_no_op"),
    ("same_size", "false"),
    ("same_disp_unit", "false"),
    ("alloc_shared_noncontig", "false"),
];

fn checked_size(size: isize) -> Result<usize> {
    usize::try_from(size).map_err(|_| error!(Size, "the size {size} is negative"))
}

fn publish(
    base: usize,
    size: isize,
    unit: i64,
    flavor: usize,
    info: Nullable<Info>,
    comm: &Comm,
    new: Out<i32>,
) -> Result {
    ensure!(unit > 0, Disp, "the displacement unit {unit} is not positive");
    // SAFETY: the standard asks this of the program.
    let memory = unsafe { Memory::new(base, checked_size(size)?, unit as usize, flavor) };
    let window = Window::create(comm, memory)?;
    window.hints.replace(Hints(HINTS.map(|(key, value)| (key.into(), value.into())).into()));
    new.put(handles::give(&window));
    set_info(window, info)
}

#[call(Win_create)]
fn create<C: Count>(base: Address, size: isize, unit: C, info: Nullable<Info>, comm: Comm, new: Out<i32>) -> Result {
    let base = base.contiguous()?;
    ensure!(base != 0 || size <= 0, Arg, "the base is a null pointer");
    publish(base, size, unit.into(), flavor::CREATE, info, &comm, new)
}

#[call(Win_create_dynamic)]
fn create_dynamic(info: Nullable<Info>, comm: Comm, new: Out<i32>) -> Result {
    publish(0, 0, 1, flavor::DYNAMIC, info, &comm, new)
}

fn allocate_as(
    flavor: usize,
    size: isize,
    unit: i64,
    info: Nullable<Info>,
    comm: &Comm,
    base: Out<usize>,
    new: Out<i32>,
) -> Result {
    base.put(0);
    if checked_size(size)? > 0 {
        alloc_mem(size as i64, Nullable(info.0.clone()), base)?;
    }
    publish(base.get(), size, unit, flavor, info, comm, new).inspect_err(|_| _ = free_mem(base.get()))
}

#[call(Win_allocate)]
fn allocate<C: Count>(
    size: isize,
    unit: C,
    info: Nullable<Info>,
    comm: Comm,
    base: Out<usize>,
    new: Out<i32>,
) -> Result {
    allocate_as(flavor::ALLOCATE, size, unit.into(), info, &comm, base, new)
}

#[call(Win_allocate_shared)]
fn allocate_shared<C: Count>(
    size: isize,
    unit: C,
    info: Nullable<Info>,
    comm: Comm,
    base: Out<usize>,
    new: Out<i32>,
) -> Result {
    let advice = "ranks move between machines, so they share no memory; use a communicator from MPI_Comm_split_type";
    ensure!(comm.local.size() == 1, RmaShared, "{advice}");
    allocate_as(flavor::SHARED, size, unit.into(), info, &comm, base, new)
}

/// Another rank's memory cannot be reached, and so has no size.
#[local(Win_shared_query)]
fn shared_query<C: Count>(window: Win, rank: i32, size: Out<usize>, unit: Out<C>, base: Out<usize>) -> Result {
    let memory = &window.memory;
    ensure!(memory.flavor != flavor::DYNAMIC, RmaFlavor, "a dynamic window has no base");
    let is_own = target(&window, rank)?.is_none_or(|target| target == window.comm.me());
    size.put(if is_own { memory.size } else { 0 });
    base.put(if is_own { memory.base } else { 0 });
    unit.set(C::or_undefined(Some(memory.unit)))
}

#[call(Win_attach)]
fn attach(window: Win, base: Address, size: isize) -> Result {
    // SAFETY: the standard asks this of the program.
    unsafe { window.memory.attach(base.contiguous()?, checked_size(size)?) }
}

#[call(Win_detach)]
fn detach(window: Win, base: Address) -> Result {
    window.memory.detach(base.contiguous()?)
}

#[call(Win_free)]
fn free(window: Out<i32>) -> Result {
    let farewell = |window: &Window| {
        window.attributes.delete_all(window.handle())?;
        window.close()?;
        let is_ours = matches!(window.memory.flavor, flavor::ALLOCATE | flavor::SHARED);
        if is_ours { free_mem(window.memory.base) } else { Ok(()) }
    };
    window.free(farewell).map_err(|error| error.on(Some(window.get())))
}

#[local(Win_get_group)]
fn get_group(window: Win, group: Out<i32>) -> Result {
    group.set(group::publish(window.comm.local.clone()))
}

#[call(Win_set_name)]
fn set_name(window: Win, name: Text) -> Result {
    name.name().map(|name| drop(window.name.replace(name)))
}

#[local(Win_get_name)]
fn get_name(window: Win, name: Array<u8>, length: Out<i32>) -> Result {
    length.set(name.write_text(abi::MAX_OBJECT_NAME, &window.name.borrow())?)
}

#[call(Win_set_info)]
fn set_info(window: Win, info: Nullable<Info>) -> Result {
    let Some(info) = info.0 else { return Ok(()) };
    for (key, value) in &mut window.hints.borrow_mut().0 {
        info.hints.borrow().get(key).inspect(|given| *value = given.to_vec());
    }
    Ok(())
}

#[local(Win_get_info)]
fn get_info(window: Win, info: Out<i32>) -> Result {
    info.set(info::publish(window.hints.borrow().clone()))
}

/// A world rank, or `None` for `MPI_PROC_NULL`.
pub fn target(window: &Window, rank: i32) -> Result<Option<u32>> {
    (rank != abi::PROC_NULL).then(|| window.comm.peer(rank)).transpose()
}

fn check_modes(modes: i32) -> Result {
    ensure!(modes & !ALL_MODES == 0, Assert, "{modes:#x} is no combination of the MPI_MODE_ constants of windows");
    Ok(())
}

#[call(Win_fence)]
fn fence(modes: i32, window: Win) -> Result {
    check_modes(modes)?;
    window.fence(modes & MODE_NOPRECEDE == 0, modes & MODE_NOSUCCEED == 0)
}

#[call(Win_post)]
fn post(origins: Rc<Group>, modes: i32, window: Win) -> Result {
    check_modes(modes)?;
    window.expose(origins.members.clone())
}

#[call(Win_start)]
fn start(targets: Rc<Group>, modes: i32, window: Win) -> Result {
    check_modes(modes)?;
    window.start(targets.members.clone())
}

#[call(Win_complete)]
fn complete(window: Win) -> Result {
    window.complete()
}

#[call(Win_wait)]
fn wait(window: Win) -> Result {
    window.end_exposure(true).map(drop)
}

#[call(Win_test)]
fn test(window: Win, flag: Out<i32>) -> Result {
    flag.set(window.end_exposure(false)?.into())
}

#[call(Win_lock)]
fn lock(kind: i32, rank: i32, modes: i32, window: Win) -> Result {
    check_modes(modes)?;
    ensure!(matches!(kind, LOCK_EXCLUSIVE | LOCK_SHARED), LockType, "{kind} is no kind of lock");
    let lock = if kind == LOCK_EXCLUSIVE { Lock::Exclusive } else { Lock::Shared };
    window.lock(target(&window, rank)?, with_modes(lock, modes))
}

fn with_modes(lock: Lock, modes: i32) -> Lock {
    if modes & MODE_NOCHECK == 0 { lock } else { Lock::Unchecked }
}

#[call(Win_unlock)]
fn unlock(rank: i32, window: Win) -> Result {
    target(&window, rank)?.map_or(Ok(()), |target| window.unlock(target))
}

#[call(Win_lock_all)]
fn lock_all(modes: i32, window: Win) -> Result {
    check_modes(modes)?;
    window.lock_all(with_modes(Lock::OfAll, modes))
}

#[call(Win_unlock_all)]
fn unlock_all(window: Win) -> Result {
    window.unlock_all()
}

#[call(Win_flush)]
fn flush(rank: i32, window: Win) -> Result {
    target(&window, rank)?.map_or(Ok(()), |target| window.flush(Some(target), false))
}

#[call(Win_flush_local)]
fn flush_local(rank: i32, window: Win) -> Result {
    target(&window, rank)?.map_or(Ok(()), |target| window.flush(Some(target), true))
}

#[call(Win_flush_all)]
fn flush_all(window: Win) -> Result {
    window.flush(None, false)
}

#[call(Win_flush_local_all)]
fn flush_local_all(window: Win) -> Result {
    window.flush(None, true)
}

#[call(Win_sync)]
fn sync(window: Win) -> Result {
    window.sync();
    Ok(())
}
