//! The calls that MPICH has gained since 4.0, up to 5.0. The rest of them are [unsupported](super::unsupported).

use holdfast_mpi_bindings::{call, local};
use holdfast_rank as runtime;

use super::arguments::{Array, Count, Out, Statuses};
use super::completion::{checked, done_among, is, report_each, request_get_status};
use super::environment::functions;
use crate::abi::{self, Status};
use crate::error::Result;
use crate::handles::Object;
use crate::info::Info;
use crate::progress;
use crate::request::{self, Phase};

#[call(Request_get_status_all)]
fn request_get_status_all(count: i32, mut requests: Array<i32>, flag: Out<i32>, statuses: Statuses) -> Result {
    let requests = checked(&mut requests, count)?;
    statuses.check(requests.len())?;
    let ended = requests.iter().all(|&handle| progress::poll(|| !is(Phase::Pending, handle)));
    flag.put(ended.into());
    report_each((0..requests.len()).filter(|_| ended), statuses, |place| request::inspect(requests[place]))
}

#[call(Request_get_status_any)]
fn request_get_status_any(
    count: i32,
    mut requests: Array<i32>,
    index: Out<i32>,
    flag: Out<i32>,
    status: Statuses,
) -> Result {
    let requests = checked(&mut requests, count)?;
    let first = done_among(requests, false).map(|places| places.first().copied());
    index.put(i32::or_undefined(first.flatten()));
    match first {
        Some(Some(place)) => request_get_status(requests[place], flag, status),
        Some(None) => flag.set(0),
        None => {
            status.check(1)?.put(0, Status::EMPTY);
            flag.set(1)
        }
    }
}

#[call(Request_get_status_some)]
fn request_get_status_some(
    count: i32,
    mut requests: Array<i32>,
    ended: Out<i32>,
    indices: Array<i32>,
    statuses: Statuses,
) -> Result {
    let requests = checked(&mut requests, count)?;
    statuses.check(requests.len())?;
    // One that is done stays in the array, and must not keep the others from being looked at.
    let pending = Vec::from_iter(requests.iter().copied().filter(|&handle| is(Phase::Pending, handle)));
    done_among(&pending, false);
    let Some(places) = done_among(requests, false) else { return ended.set(abi::UNDEFINED) };
    ended.put(places.len() as i32);
    indices.fill(places.len(), places.iter().map(|&place| place as i32))?;
    report_each(places.into_iter(), statuses, |place| request::inspect(requests[place]))
}

/// A buffered send is in the log when its call returns.
#[local(Buffer_flush)]
fn buffer_flush() -> Result {
    Ok(())
}

/// These say that the interface is not the standard's.
#[local(Abi_get_version, anytime)]
fn abi_get_version(major: Out<i32>, minor: Out<i32>) -> Result {
    major.put(-1);
    minor.set(-1)
}

#[local(Abi_get_info, anytime)]
fn abi_get_info(info: Out<i32>) -> Result {
    info.set(Info::NULL)
}

macro_rules! status_fields {
    ($($field:ident: $get:ident, $set:ident;)*) => {$(
        mod $field {
            use super::*;

            #[local($get, anytime)]
            fn get(status: Out<Status>, value: Out<i32>) -> Result {
                value.set(status.read()?.$field)
            }

            #[local($set, anytime)]
            fn set(status: Out<Status>, value: i32) -> Result {
                let mut changed = status.read()?;
                changed.$field = value;
                status.set(changed)
            }
        }
    )*};
}

status_fields! {
    source: Status_get_source, Status_set_source;
    tag: Status_get_tag, Status_set_tag;
    error: Status_get_error, Status_set_error;
}

/// These handles are integers already.
macro_rules! identities {
    ($($name:ident)*) => { functions! { $($name(handle: i32) -> i32 = handle;)* } };
}

identities! {
    MPI_Comm_c2f MPI_Comm_f2c MPI_Comm_toint MPI_Comm_fromint
    MPI_Errhandler_c2f MPI_Errhandler_f2c MPI_Errhandler_toint MPI_Errhandler_fromint
    MPI_Group_c2f MPI_Group_f2c MPI_Group_toint MPI_Group_fromint
    MPI_Info_c2f MPI_Info_f2c MPI_Info_toint MPI_Info_fromint
    MPI_Message_c2f MPI_Message_f2c MPI_Message_toint MPI_Message_fromint
    MPI_Op_c2f MPI_Op_f2c MPI_Op_toint MPI_Op_fromint
    MPI_Request_c2f MPI_Request_f2c MPI_Request_toint MPI_Request_fromint
    MPI_Session_c2f MPI_Session_f2c MPI_Session_toint MPI_Session_fromint
    MPI_Type_c2f MPI_Type_f2c MPI_Type_toint MPI_Type_fromint
    MPI_Win_c2f MPI_Win_f2c MPI_Win_toint MPI_Win_fromint
}

functions! {
    MPI_File_toint(file: usize) -> i32 = file as i32;
    MPI_File_fromint(file: i32) -> usize = file as u32 as usize;
    MPIX_Query_rocm_support() -> i32 = 0;
}
