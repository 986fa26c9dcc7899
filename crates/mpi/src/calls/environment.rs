//! Starting and ending, threads, time and memory.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use holdfast_mpi_bindings::call;
use holdfast_rank as runtime;

use super::arguments::{Array, Count, Nullable, Out};
use crate::abi::{self, Status};
use crate::collective::{Round, spread};
use crate::communicator::Communicator;
use crate::error::{Result, ensure};
use crate::info::Info;
use crate::{communicator, datatype, errhandler, group, handles, info, progress, reduction};

struct Started {
    thread_level: i32,
    /// An address in the thread's own memory, so unlike a thread id it survives a restore.
    main_thread: libc::pthread_t,
    rank: u32,
}

static STARTED: OnceLock<Started> = OnceLock::new();
static RUNNING: AtomicBool = AtomicBool::new(false);

pub fn is_running() -> bool {
    RUNNING.load(Relaxed)
}

#[inline]
pub fn require_running() -> Result {
    ensure!(
        is_running(),
        Other,
        "called {}",
        if STARTED.get().is_some() { "after MPI_Finalize" } else { "before MPI_Init" }
    );
    Ok(())
}

fn started() -> &'static Started {
    STARTED.get().expect("the entry point checked that MPI is running")
}

fn this_thread() -> libc::pthread_t {
    // SAFETY: it has no preconditions.
    unsafe { libc::pthread_self() }
}

fn start(thread_level: i32) -> Result {
    ensure!(STARTED.get().is_none(), Other, "MPI was initialised already");
    let world = runtime::attach();
    progress::matcher().set_rank(world.rank);
    errhandler::install();
    datatype::predefined::install();
    reduction::install();
    group::install();
    super::topologies::install_fortran_markers();
    info::install();
    communicator::install(world.rank, world.size);
    STARTED.get_or_init(|| Started { thread_level, main_thread: this_thread(), rank: world.rank });
    RUNNING.store(true, Relaxed);
    Ok(())
}

#[call(Init, anytime)]
fn init(_argc: usize, _argv: usize) -> Result {
    start(abi::THREAD_SINGLE)
}

#[call(Init_thread, anytime)]
fn init_thread(_argc: usize, _argv: usize, required: i32, provided: Out<i32>) -> Result {
    start(required.clamp(abi::THREAD_SINGLE, abi::THREAD_SERIALIZED))?;
    provided.set(started().thread_level)
}

#[call(Finalize)]
fn finalize() -> Result {
    for handle in [abi::COMM_SELF, abi::COMM_WORLD] {
        handles::find::<Communicator>(handle)?.attributes.delete_all(handle)?;
    }
    // Other ranks may still wait for this one to match a synchronous send or to carry a collective forward.
    progress::run(Round::next(&handles::find(abi::COMM_WORLD)?).run(spread::barrier))?;
    RUNNING.store(false, Relaxed);
    runtime::finalize();
    Ok(())
}

#[call(Abort, anytime)]
fn abort(_comm: i32, code: i32) -> Result {
    runtime::abort(code, &format!("the program called MPI_Abort with code {code}"))
}

#[call(Initialized, anytime)]
fn initialized(flag: Out<i32>) -> Result {
    flag.set(STARTED.get().is_some().into())
}

#[call(Finalized, anytime)]
fn finalized(flag: Out<i32>) -> Result {
    flag.set((STARTED.get().is_some() && !is_running()).into())
}

#[call(Query_thread)]
fn query_thread(provided: Out<i32>) -> Result {
    provided.set(started().thread_level)
}

#[call(Is_thread_main)]
fn is_thread_main(flag: Out<i32>) -> Result {
    flag.set((started().main_thread == this_thread()).into())
}

#[call(Get_version, anytime)]
fn get_version(version: Out<i32>, subversion: Out<i32>) -> Result {
    version.put(3);
    subversion.set(1)
}

#[call(Get_library_version, anytime)]
fn get_library_version(text: Array<u8>, length: Out<i32>) -> Result {
    let version = concat!("Holdfast ", env!("CARGO_PKG_VERSION"), ", with the binary interface of MPICH 4.0");
    length.set(text.write_text(abi::MAX_LIBRARY_VERSION, version.as_bytes())?)
}

/// Ranks move, so each has a name of its own: no two ever claim to share a machine.
#[call(Get_processor_name)]
fn get_processor_name(name: Array<u8>, length: Out<i32>) -> Result {
    length.set(name.write_text(abi::MAX_PROCESSOR_NAME, format!("holdfast-rank-{}", started().rank).as_bytes())?)
}

#[call(Pcontrol, anytime)]
fn pcontrol(_level: i32) -> Result {
    Ok(())
}

#[call(Alloc_mem)]
fn alloc_mem(size: i64, _info: Nullable<Info>, base: Out<usize>) -> Result {
    // SAFETY: it has no preconditions.
    let memory = unsafe { libc::malloc(size.length()?.max(1)) };
    ensure!(!memory.is_null(), NoMemory, "{size} bytes could not be allocated");
    base.set(memory as usize)
}

#[call(Free_mem)]
fn free_mem(base: usize) -> Result {
    // SAFETY: the program got the address from `MPI_Alloc_mem`.
    unsafe { libc::free(base as *mut libc::c_void) };
    Ok(())
}

#[call(Get_address, Address, anytime)]
fn get_address(location: isize, address: Out<isize>) -> Result {
    address.set(location)
}

#[call(Status_c2f, Status_f2c, Status_c2f08, Status_f082c, Status_f2f08, Status_f082f, anytime)]
fn convert_status(from: Out<Status>, to: Out<Status>) -> Result {
    to.set(from.read()?)
}

/// No job is spawned by another.
#[call(Comm_get_parent)]
fn comm_get_parent(parent: Out<i32>) -> Result {
    parent.set(abi::COMM_NULL)
}

#[call(MPIX_GPU_query_support, PMPIX_GPU_query_support, anytime)]
fn gpu_query_support(_kind: i32, supported: Out<i32>) -> Result {
    supported.set(0)
}

/// The few calls that return something other than an error code.
macro_rules! functions {
    ($($name:ident($($parameter:ident: $type:ty),*) -> $result:ty = $body:expr;)*) => {$(
        const _: [runtime::stack::EntryPoint; 2] = {
            fn body($($parameter: $type),*) -> $result { $body }
            [
                runtime::entry_point!(
                    #[unsafe(export_name = stringify!($name))] |$($parameter: $type),*| body($($parameter),*)
                ),
                runtime::entry_point!(
                    #[unsafe(export_name = concat!("P", stringify!($name)))] |$($parameter: $type),*| body($($parameter),*)
                ),
            ]
        };
    )*};
}

functions! {
    MPI_Wtime() -> f64 = runtime::wall_time();
    MPI_Wtick() -> f64 = 1e-6;
    MPI_Aint_add(base: isize, offset: isize) -> isize = base.wrapping_add(offset);
    MPI_Aint_diff(first: isize, second: isize) -> isize = first.wrapping_sub(second);
    MPI_File_c2f(_file: usize) -> i32 = 0;
    MPI_File_f2c(_file: i32) -> usize = 0;
    MPIX_Query_cuda_support() -> i32 = 0;
    MPIX_Query_hip_support() -> i32 = 0;
    MPIX_Query_ze_support() -> i32 = 0;
}

/// Objects whose addresses mean "ignore this status". MPICH's Fortran library reads and sets them by name.
mod sentinels {
    use crate::abi::Status;

    #[unsafe(no_mangle)]
    static mut MPI_F_STATUS_IGNORE: usize = 0;
    #[unsafe(no_mangle)]
    static mut MPI_F_STATUSES_IGNORE: usize = 0;
    #[unsafe(no_mangle)]
    static mut MPIR_F08_MPI_STATUS_IGNORE_OBJ: Status = Status::EMPTY;
    #[unsafe(no_mangle)]
    static mut MPIR_F08_MPI_STATUSES_IGNORE_OBJ: Status = Status::EMPTY;
    #[unsafe(no_mangle)]
    static mut MPI_F08_STATUS_IGNORE: *mut Status = &raw mut MPIR_F08_MPI_STATUS_IGNORE_OBJ;
    #[unsafe(no_mangle)]
    static mut MPI_F08_STATUSES_IGNORE: *mut Status = &raw mut MPIR_F08_MPI_STATUSES_IGNORE_OBJ;
    #[unsafe(no_mangle)]
    static mut MPI_T_PVAR_ALL_HANDLES: usize = usize::MAX;
}
