//! Attribute keys, and attributes of communicators and datatypes.

use std::cell::Cell;
use std::rc::Rc;

use holdfast_mpi_bindings::call;

use super::arguments::{Callback, Out};
use crate::attributes::{AS_POINTER, Attributes, CopyFn, CopyProxy, DeleteFn, DeleteProxy, Keyval};
use crate::communicator::{Comm, Communicator};
use crate::datatype::{Datatype, Type};
use crate::error::{Result, ensure};
use crate::handles::{self, Global, Object};
use crate::{abi, errhandler};

/// `MPI_TAG_UB`. The other predefined keys follow, each with Fortran's number for it one above C's.
const FIRST_PREDEFINED: i32 = 0x6440_0001;
const PREDEFINED_KEYS: usize = 7;
/// C is given pointers to these.
static PREDEFINED: Global<[Cell<i32>; PREDEFINED_KEYS]> = Global::new([const { Cell::new(0) }; PREDEFINED_KEYS]);

fn create<T: Object>(copy: Callback<CopyFn>, delete: Callback<DeleteFn>, extra_state: usize, key: Out<i32>) -> Result {
    let (copy, delete, proxies) = (copy.0, delete.0, Cell::new(None));
    let keyval = handles::create(|handle| Keyval { handle, owner_kind: T::NULL, copy, delete, extra_state, proxies });
    key.set(handles::give(&keyval))
}

fn require_kind<T: Object>(key: &Keyval) -> Result {
    ensure!(key.owner_kind == T::NULL, Keyval, "the attribute key is not for a {}", T::NOUN);
    Ok(())
}

/// As in MPICH, a key may be freed again while an attribute still uses it, which delete callbacks do.
fn free<T: Object>(key: Out<i32>) -> Result {
    let keyval = handles::find(key.get())?;
    require_kind::<T>(&keyval)?;
    if handles::holders(&*keyval) > 0 {
        handles::release(&keyval)?;
    }
    key.set(Keyval::NULL)
}

fn get(attributes: &Attributes, key: &Keyval, value: Out<usize>, found: Out<i32>, passed_as: i32) -> Result {
    found.set(attributes.get(key, passed_as).map(|stored| value.put(stored)).is_some().into())
}

/// `MPI_DUP_FN`.
#[call(MPIR_Dup_fn)]
fn dup_fn(_owner: i32, _key: i32, _state: usize, value: usize, copy: Out<usize>, keep: Out<i32>) -> Result {
    copy.put(value);
    keep.set(1)
}

#[call(MPII_Keyval_set_proxy)]
fn keyval_set_proxy(key: Rc<Keyval>, copy: Callback<CopyProxy>, delete: Callback<DeleteProxy>) -> Result {
    key.proxies.set(copy.0.zip(delete.0));
    Ok(())
}

#[call(Comm_create_keyval, Keyval_create)]
fn comm_create_keyval(copy: Callback<CopyFn>, delete: Callback<DeleteFn>, key: Out<i32>, state: usize) -> Result {
    create::<Communicator>(copy, delete, state, key)
}

#[call(Comm_free_keyval, Keyval_free)]
fn comm_free_keyval(key: Out<i32>) -> Result {
    free::<Communicator>(key)
}

#[call(MPII_Comm_set_attr)]
fn comm_set_attr_as(comm: Comm, key: Rc<Keyval>, value: usize, passed_as: i32) -> Result {
    require_kind::<Communicator>(&key)?;
    comm.attributes.set(comm.handle(), key, value, passed_as)
}

#[call(Comm_set_attr, Attr_put)]
fn comm_set_attr(comm: Comm, key: Rc<Keyval>, value: usize) -> Result {
    comm_set_attr_as(comm, key, value, AS_POINTER)
}

#[call(MPII_Comm_get_attr)]
fn comm_get_attr_as(comm: Comm, key: i32, value: Out<usize>, found: Out<i32>, passed_as: i32) -> Result {
    let index = key.wrapping_sub(FIRST_PREDEFINED) as u32 as usize / 2;
    if let Some(cell) = PREDEFINED.get(index) {
        let world = handles::peek(abi::COMM_WORLD, |world: &Communicator| world.local.size() as i32)?;
        let appnum = std::env::var("HOLDFAST_APPNUM").ok().and_then(|number| number.parse().ok()).unwrap_or(0);
        // Largest tag, host, who can do I/O, whether clocks agree, universe size, last error code, application number.
        cell.set([abi::TAG_MAX, abi::PROC_NULL, abi::ANY_SOURCE, 0, world, errhandler::last_code(), appnum][index]);
        value.put(if passed_as == AS_POINTER { cell.as_ptr() as usize } else { cell.get() as usize });
        return found.set(1);
    }
    let key = handles::find(key)?;
    require_kind::<Communicator>(&key)?;
    get(&comm.attributes, &key, value, found, passed_as)
}

#[call(Comm_get_attr, Attr_get)]
fn comm_get_attr(comm: Comm, key: i32, value: Out<usize>, found: Out<i32>) -> Result {
    comm_get_attr_as(comm, key, value, found, AS_POINTER)
}

#[call(Comm_delete_attr, Attr_delete)]
fn comm_delete_attr(comm: Comm, key: Rc<Keyval>) -> Result {
    require_kind::<Communicator>(&key)?;
    comm.attributes.delete(comm.handle(), &key)
}

#[call(Type_create_keyval)]
fn type_create_keyval(copy: Callback<CopyFn>, delete: Callback<DeleteFn>, key: Out<i32>, state: usize) -> Result {
    create::<Datatype>(copy, delete, state, key)
}

#[call(Type_free_keyval)]
fn type_free_keyval(key: Out<i32>) -> Result {
    free::<Datatype>(key)
}

#[call(MPII_Type_set_attr)]
fn type_set_attr_as(datatype: Type, key: Rc<Keyval>, value: usize, passed_as: i32) -> Result {
    require_kind::<Datatype>(&key)?;
    datatype.attributes.set(datatype.handle(), key, value, passed_as)
}

#[call(Type_set_attr)]
fn type_set_attr(datatype: Type, key: Rc<Keyval>, value: usize) -> Result {
    type_set_attr_as(datatype, key, value, AS_POINTER)
}

#[call(MPII_Type_get_attr)]
fn type_get_attr_as(datatype: Type, key: Rc<Keyval>, value: Out<usize>, found: Out<i32>, passed_as: i32) -> Result {
    require_kind::<Datatype>(&key)?;
    get(&datatype.attributes, &key, value, found, passed_as)
}

#[call(Type_get_attr)]
fn type_get_attr(datatype: Type, key: Rc<Keyval>, value: Out<usize>, found: Out<i32>) -> Result {
    type_get_attr_as(datatype, key, value, found, AS_POINTER)
}

#[call(Type_delete_attr)]
fn type_delete_attr(datatype: Type, key: Rc<Keyval>) -> Result {
    require_kind::<Datatype>(&key)?;
    datatype.attributes.delete(datatype.handle(), &key)
}
