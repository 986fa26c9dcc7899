//! Error handlers, and the error classes and codes that a program adds.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use crate::error::{Result, describe, ensure, error};
use crate::handles::{self, Global, Handle, Object, object};

pub const ERRORS_ARE_FATAL: i32 = 0x5400_0000;
pub const ERRORS_RETURN: i32 = 0x5400_0001;

pub type HandlerFn = unsafe extern "C" fn(*mut i32, *mut i32, ...);
/// MPICH's C++ library calls the program's handler for us. The first argument is 0 for a communicator, 1 for a file and 2 for a window.
pub type HandlerProxy = unsafe extern "C" fn(i32, *mut i32, *mut i32, HandlerFn);

#[derive(Clone, Copy)]
pub enum Reaction {
    Abort,
    Return,
    Call(HandlerFn, Option<HandlerProxy>),
}

pub struct Errhandler {
    pub handle: Handle<Errhandler>,
    pub reaction: Cell<Reaction>,
    /// The null handle of the kind of object that it is for. A predefined handler is for any.
    pub owner_kind: Option<i32>,
}
object!(Errhandler, null: 0x1400_0000, Arg, "error handler");

impl Errhandler {
    pub fn suiting<T: Object>(self: Rc<Self>) -> Result<Rc<Self>> {
        ensure!(self.owner_kind.is_none_or(|kind| kind == T::NULL), Arg, "the error handler is not for a {}", T::NOUN);
        Ok(self)
    }
}

pub fn install() {
    // The third is C++'s ERRORS_THROW_EXCEPTIONS, whose library throws when it sees the returned code.
    let reactions = [Reaction::Abort, Reaction::Return, Reaction::Return, Reaction::Abort];
    for (handle, reaction) in (ERRORS_ARE_FATAL..).zip(reactions) {
        handles::predefine(handle, |handle| Errhandler { handle, reaction: reaction.into(), owner_kind: None });
    }
}

/// `MPI_ERR_LASTCODE`. The program's classes and codes follow it.
const LAST_PREDEFINED: i32 = 0x3fff_ffff;

struct Added {
    class: i32,
    text: Vec<u8>,
}

static ADDED: Global<RefCell<Vec<Added>>> = Global::new(RefCell::new(Vec::new()));

fn place_of(code: i32) -> Option<usize> {
    (code > LAST_PREDEFINED && code <= last_code()).then(|| (code - LAST_PREDEFINED - 1) as usize)
}

pub fn is_added(code: i32) -> bool {
    place_of(code).is_some()
}

pub fn last_code() -> i32 {
    LAST_PREDEFINED + ADDED.borrow().len() as i32
}

/// Adds a code of a class, or without one a new class.
pub fn add_code(class: Option<i32>) -> i32 {
    let code = last_code() + 1;
    ADDED.borrow_mut().push(Added { class: class.unwrap_or(code), text: Vec::new() });
    code
}

pub fn set_text(code: i32, text: &[u8]) -> Result {
    let place = place_of(code).ok_or_else(|| error!(Arg, "{code} is not an error code that the program added"))?;
    ADDED.borrow_mut()[place].text = text.to_vec();
    Ok(())
}

pub fn class_of(code: i32) -> i32 {
    place_of(code).map_or(code, |place| ADDED.borrow()[place].class)
}

pub fn text_of(code: i32) -> Vec<u8> {
    place_of(code).map_or_else(|| describe(code).into(), |place| ADDED.borrow()[place].text.clone())
}
