//! Info objects.

use std::rc::Rc;

use holdfast_mpi_bindings::local;

use super::arguments::{Array, Count, Out, Text};
use crate::abi;
use crate::error::{Result, ensure, error};
use crate::info::{Hints, Info, publish};

fn valid(key: &Text) -> Result<&[u8]> {
    let key = key.bytes().unwrap_or_default();
    ensure!((1..=abi::MAX_INFO_KEY).contains(&key.len()), InfoKey, "a key has 1 to {} characters", abi::MAX_INFO_KEY);
    Ok(key)
}

fn look_up(info: &Info, key: &Text, found: Out<i32>, report: impl FnOnce(&[u8]) -> Result) -> Result {
    let hints = info.hints.borrow();
    let value = hints.get(valid(key)?);
    found.put(value.is_some().into());
    value.map_or(Ok(()), report)
}

#[local(Info_create, anytime)]
fn create(info: Out<i32>) -> Result {
    info.set(publish(Hints::default()))
}

#[local(Info_create_env, anytime)]
fn create_env(_argc: i32, _argv: usize, info: Out<i32>) -> Result {
    create(info)
}

#[local(Info_dup, anytime)]
fn dup(info: Rc<Info>, new: Out<i32>) -> Result {
    new.set(publish(info.hints.borrow().clone()))
}

#[local(Info_free, anytime)]
fn free(info: Out<i32>) -> Result {
    info.free::<Info>(|_| Ok(()))
}

#[local(Info_set, anytime)]
fn set(info: Rc<Info>, key: Text, value: Text) -> Result {
    let value = value.bytes().ok().filter(|value| value.len() <= abi::MAX_INFO_VALUE);
    let value = value.ok_or_else(|| error!(InfoValue, "a value has at most {} characters", abi::MAX_INFO_VALUE))?;
    valid(&key).map(|key| info.hints.borrow_mut().set(key, value))
}

#[local(Info_delete, anytime)]
fn delete(info: Rc<Info>, key: Text) -> Result {
    let (key, mut hints) = (valid(&key)?, info.hints.borrow_mut());
    ensure!(hints.get(key).is_some(), InfoNoKey, "the key {} is not set", key.escape_ascii());
    hints.0.retain(|entry| entry.0 != key);
    Ok(())
}

#[local(Info_get, anytime)]
fn get(info: Rc<Info>, key: Text, length: i32, value: Array<u8>, found: Out<i32>) -> Result {
    look_up(&info, &key, found, |text| value.write_text(length.length()? + 1, text).map(drop))
}

#[local(Info_get_string, anytime)]
fn get_string(info: Rc<Info>, key: Text, room: Out<i32>, value: Array<u8>, found: Out<i32>) -> Result {
    look_up(&info, &key, found, |text| {
        value.write_text(room.get().length()?, text)?;
        room.set(text.len() as i32 + 1)
    })
}

#[local(Info_get_valuelen, anytime)]
fn get_valuelen(info: Rc<Info>, key: Text, length: Out<i32>, found: Out<i32>) -> Result {
    look_up(&info, &key, found, |text| length.set(text.len() as i32))
}

#[local(Info_get_nkeys, anytime)]
fn get_nkeys(info: Rc<Info>, count: Out<i32>) -> Result {
    count.set(info.hints.borrow().0.len() as i32)
}

#[local(Info_get_nthkey, anytime)]
fn get_nthkey(info: Rc<Info>, index: i32, key: Array<u8>) -> Result {
    let hints = info.hints.borrow();
    let entry = hints.0.get(index as usize).ok_or_else(|| error!(Arg, "there is no key number {index}"))?;
    key.write_text(abi::MAX_INFO_KEY + 1, &entry.0).map(drop)
}
