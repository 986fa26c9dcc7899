//! Values that a program caches on communicators, datatypes and windows, with their copy and delete callbacks.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use holdfast_rank::call_back;

use crate::error::{Error, Result};
use crate::handles::{Handle, Object, object};

pub type CopyFn = unsafe extern "C" fn(i32, i32, usize, usize, *mut usize, *mut i32) -> i32;
pub type DeleteFn = unsafe extern "C" fn(i32, i32, usize, usize) -> i32;
/// MPICH's Fortran and C++ libraries register proxies that call a callback by their own convention.
pub type CopyProxy = unsafe extern "C" fn(CopyFn, i32, i32, usize, i32, usize, *mut usize, *mut i32) -> i32;
pub type DeleteProxy = unsafe extern "C" fn(DeleteFn, i32, i32, i32, usize, usize) -> i32;

/// How a value is passed: C passes a pointer, and Fortran one of two sizes of integer.
pub const AS_POINTER: i32 = 0;

/// An attribute key.
pub struct Keyval {
    pub handle: Handle<Keyval>,
    /// The null handle of the kind of object that it is for.
    pub owner_kind: i32,
    pub copy: Option<CopyFn>,
    pub delete: Option<DeleteFn>,
    pub extra_state: usize,
    pub proxies: Cell<Option<(CopyProxy, DeleteProxy)>>,
}
object!(Keyval, null: 0x2400_0000, Keyval, "attribute key");

struct Attribute {
    key: Rc<Keyval>,
    value: usize,
    passed_as: i32,
    /// Its delete function has been called, which no other thread may do again.
    is_leaving: Cell<bool>,
}

impl Attribute {
    fn copy(&self, owner: i32) -> Result<Option<Attribute>> {
        let key = &self.key;
        let Some(copy) = key.copy else { return Ok(None) };
        let (mut value, mut keep) = (0, 0);
        // SAFETY: the program registered these functions for this purpose.
        let code = call_back(|| unsafe {
            match key.proxies.get() {
                Some((proxy, _)) => {
                    proxy(copy, owner, key.handle(), key.extra_state, self.passed_as, self.value, &mut value, &mut keep)
                }
                None => copy(owner, key.handle(), key.extra_state, self.value, &mut value, &mut keep),
            }
        });
        Error::from_callback(code, "attribute copy function")?;
        Ok((keep != 0).then(|| Attribute {
            key: key.clone(),
            value,
            passed_as: self.passed_as,
            is_leaving: false.into(),
        }))
    }

    fn delete(&self, owner: i32) -> Result {
        let key = &self.key;
        let Some(delete) = key.delete else { return Ok(()) };
        // SAFETY: the program registered these functions for this purpose.
        let code = call_back(|| unsafe {
            match key.proxies.get() {
                Some((_, proxy)) => proxy(delete, owner, key.handle(), self.passed_as, self.value, key.extra_state),
                None => delete(owner, key.handle(), self.value, key.extra_state),
            }
        });
        Error::from_callback(code, "attribute delete function")
    }
}

/// One object's attributes, oldest first. Callbacks may call MPI, so the list is never borrowed across one.
#[derive(Default)]
pub struct Attributes(RefCell<Vec<Rc<Attribute>>>);

impl Attributes {
    fn find(&self, key: &Keyval) -> Option<Rc<Attribute>> {
        self.0.borrow().iter().rfind(|attribute| attribute.key.handle() == key.handle()).cloned()
    }

    /// C sees an integer that Fortran stored through a pointer to it.
    pub fn get(&self, key: &Keyval, passed_as: i32) -> Option<usize> {
        let attribute = self.find(key)?;
        let indirect = passed_as == AS_POINTER && attribute.passed_as != AS_POINTER;
        Some(if indirect { &raw const attribute.value as usize } else { attribute.value })
    }

    pub fn set(&self, owner: i32, key: Rc<Keyval>, value: usize, passed_as: i32) -> Result {
        self.delete(owner, &key)?;
        self.0.borrow_mut().push(Rc::new(Attribute { key, value, passed_as, is_leaving: false.into() }));
        Ok(())
    }

    pub fn delete(&self, owner: i32, key: &Keyval) -> Result {
        self.delete_each(owner, |attribute| attribute.key.handle() == key.handle())
    }

    pub fn delete_all(&self, owner: i32) -> Result {
        self.delete_each(owner, |_| true)
    }

    /// Newest first, as the standard asks of `MPI_COMM_SELF` at the end. More may be set while a callback runs.
    fn delete_each(&self, owner: i32, is_meant: impl Fn(&Attribute) -> bool) -> Result {
        let newest = || self.0.borrow().iter().rfind(|it| is_meant(it) && !it.is_leaving.get()).cloned();
        while let Some(attribute) = newest() {
            attribute.is_leaving.set(true);
            attribute.delete(owner).inspect_err(|_| attribute.is_leaving.set(false))?;
            self.0.borrow_mut().retain(|other| !Rc::ptr_eq(other, &attribute));
        }
        Ok(())
    }

    pub fn copy_to(&self, owner: i32, duplicate: &Attributes) -> Result {
        let attributes = self.0.borrow().clone();
        for attribute in attributes.iter().filter(|it| !it.is_leaving.get()) {
            let copy = attribute.copy(owner)?;
            duplicate.0.borrow_mut().extend(copy.map(Rc::new));
        }
        Ok(())
    }
}
