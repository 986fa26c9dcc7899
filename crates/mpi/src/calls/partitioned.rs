//! Partitioned sends and receives.

use holdfast_mpi_bindings::call;

use super::arguments::{Address, Array, Count, Nullable, Out};
use super::completion::has_ended;
use crate::buffer::Buffer;
use crate::communicator::Comm;
use crate::error::{Result, error};
use crate::info::Info;
use crate::partitioned::{Receiver, Sender};
use crate::{abi, request};

fn whole(buffer: Address, partitions: i32, count: i64, datatype: i32) -> Result<Buffer> {
    buffer.items((count.count()? as i64).saturating_mul(partitions.length()? as i64), datatype)
}

#[call(Psend_init)]
fn psend_init(
    buffer: Address,
    partitions: i32,
    count: i64,
    datatype: i32,
    to: i32,
    tag: i32,
    comm: Comm,
    _info: Nullable<Info>,
    request: Out<i32>,
) -> Result {
    let sender = Sender::new(whole(buffer, partitions, count, datatype)?, partitions as usize, to, tag, &comm)?;
    request.set(request::persistent(comm, sender))
}

#[call(Precv_init)]
fn precv_init(
    buffer: Address,
    partitions: i32,
    count: i64,
    datatype: i32,
    from: i32,
    tag: i32,
    comm: Comm,
    _info: Nullable<Info>,
    request: Out<i32>,
) -> Result {
    let receiver = Receiver::new(whole(buffer, partitions, count, datatype)?, partitions as usize, from, tag, &comm)?;
    request.set(request::persistent(comm, receiver))
}

fn mark_ready(partitions: impl IntoIterator<Item = i32>, request: i32) -> Result {
    let sender = request::persistent_as::<Sender>(request)?;
    let sender = sender.ok_or_else(|| error!(Request, "the request is not a partitioned send"))?;
    partitions.into_iter().try_for_each(|partition| sender.mark_ready(partition))
}

#[call(Pready)]
fn pready(partition: i32, request: i32) -> Result {
    mark_ready([partition], request)
}

#[call(Pready_range)]
fn pready_range(first: i32, last: i32, request: i32) -> Result {
    mark_ready(first..=last, request)
}

#[call(Pready_list)]
fn pready_list(length: i32, partitions: Array<i32>, request: i32) -> Result {
    mark_ready(partitions.read(length.length()?)?.iter().copied(), request)
}

#[call(Parrived)]
fn parrived(request: i32, partition: i32, flag: Out<i32>) -> Result {
    if request != abi::REQUEST_NULL {
        let receiver = request::persistent_as::<Receiver>(request)?;
        receiver.ok_or_else(|| error!(Request, "the request is not a partitioned receive"))?.check(partition)?;
    }
    flag.set(has_ended(request)?.into())
}
