//! Attribute keys, and attributes of communicators, datatypes and windows.

use std::cell::Cell;
use std::rc::Rc;

use holdfast_mpi_bindings::local;

use super::arguments::{Callback, Out};
use crate::attributes::{AS_POINTER, Attributes, CopyFn, CopyProxy, DeleteFn, DeleteProxy, Keyval};
use crate::communicator::{Comm, Communicator};
use crate::datatype::{Datatype, Type};
use crate::error::{Result, ensure};
use crate::handles::{self, Global, Object};
use crate::window::{Win, Window};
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

fn get<T: Object>(attributes: &Attributes, key: &Keyval, value: Out<usize>, found: Out<i32>, passed_as: i32) -> Result {
    require_kind::<T>(key)?;
    found.set(attributes.get(key, passed_as).map(|stored| value.put(stored)).is_some().into())
}

/// `MPI_DUP_FN`.
#[local(MPIR_Dup_fn)]
fn dup_fn(_owner: i32, _key: i32, _state: usize, value: usize, copy: Out<usize>, keep: Out<i32>) -> Result {
    copy.put(value);
    keep.set(1)
}

#[local(MPII_Keyval_set_proxy)]
fn keyval_set_proxy(key: Rc<Keyval>, copy: Callback<CopyProxy>, delete: Callback<DeleteProxy>) -> Result {
    key.proxies.set(copy.0.zip(delete.0));
    Ok(())
}

#[local(MPII_Comm_get_attr)]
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
    get::<Communicator>(&comm.attributes, &*handles::find(key)?, value, found, passed_as)
}

#[local(Comm_get_attr, Attr_get)]
fn comm_get_attr(comm: Comm, key: i32, value: Out<usize>, found: Out<i32>) -> Result {
    comm_get_attr_as(comm, key, value, found, AS_POINTER)
}

/// `MPI_WIN_BASE`. The other predefined keys of windows follow in the same way.
const FIRST_OF_WINDOWS: i32 = 0x6600_0001;

#[local(MPII_Win_get_attr)]
fn win_get_attr_as(window: Win, key: i32, value: Out<usize>, found: Out<i32>, passed_as: i32) -> Result {
    const UNIFIED_MODEL: &usize = &2;
    let memory = &window.memory;
    // C reads an `int` through the last three pointers, which is the first half of a little-endian word.
    let number = match key.wrapping_sub(FIRST_OF_WINDOWS) as u32 / 2 {
        0 => return found.set(1).and(value.set(memory.base)),
        1 => &memory.size,
        2 => &memory.unit,
        3 => &memory.flavor,
        4 => UNIFIED_MODEL,
        _ => return get::<Window>(&window.attributes, &*handles::find(key)?, value, found, passed_as),
    };
    value.put(if passed_as == AS_POINTER { std::ptr::from_ref(number) as usize } else { *number });
    found.set(1)
}

#[local(Win_get_attr)]
fn win_get_attr(window: Win, key: i32, value: Out<usize>, found: Out<i32>) -> Result {
    win_get_attr_as(window, key, value, found, AS_POINTER)
}

#[local(MPII_Type_get_attr)]
fn type_get_attr_as(datatype: Type, key: Rc<Keyval>, value: Out<usize>, found: Out<i32>, passed_as: i32) -> Result {
    get::<Datatype>(&datatype.attributes, &key, value, found, passed_as)
}

#[local(Type_get_attr)]
fn type_get_attr(datatype: Type, key: Rc<Keyval>, value: Out<usize>, found: Out<i32>) -> Result {
    type_get_attr_as(datatype, key, value, found, AS_POINTER)
}

/// The calls that are alike for each kind of object.
macro_rules! attribute_calls {
    ($($kind:ident as $parameter:ty:
        ($($create:ident),+), ($($free:ident),+), $set_as:ident, ($($set:ident),+), ($($delete:ident),+);
    )*) => {$(
        #[allow(non_snake_case, reason = "named as the MPI call is")]
        mod $set_as {
            use super::*;

            #[local($($create),+)]
            fn create_key(copy: Callback<CopyFn>, delete: Callback<DeleteFn>, key: Out<i32>, state: usize) -> Result {
                create::<$kind>(copy, delete, state, key)
            }

            #[local($($free),+)]
            fn free_key(key: Out<i32>) -> Result {
                free::<$kind>(key)
            }

            #[local($set_as)]
            fn set_as(owner: $parameter, key: Rc<Keyval>, value: usize, passed_as: i32) -> Result {
                require_kind::<$kind>(&key)?;
                owner.attributes.set(owner.handle(), key, value, passed_as)
            }

            #[local($($set),+)]
            fn set(owner: $parameter, key: Rc<Keyval>, value: usize) -> Result {
                set_as(owner, key, value, AS_POINTER)
            }

            #[local($($delete),+)]
            fn delete(owner: $parameter, key: Rc<Keyval>) -> Result {
                require_kind::<$kind>(&key)?;
                owner.attributes.delete(owner.handle(), &key)
            }
        }
    )*};
}

attribute_calls! {
    Communicator as Comm: (Comm_create_keyval, Keyval_create), (Comm_free_keyval, Keyval_free), MPII_Comm_set_attr,
        (Comm_set_attr, Attr_put), (Comm_delete_attr, Attr_delete);
    Datatype as Type: (Type_create_keyval), (Type_free_keyval), MPII_Type_set_attr, (Type_set_attr), (Type_delete_attr);
    Window as Win: (Win_create_keyval), (Win_free_keyval), MPII_Win_set_attr, (Win_set_attr), (Win_delete_attr);
}
