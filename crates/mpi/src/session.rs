//! Sessions. All share the library's one state, so a session is little more than an error handler.

use std::cell::RefCell;
use std::rc::Rc;

use crate::errhandler::Errhandler;
use crate::handles::{Handle, object};

pub struct Session {
    pub handle: Handle<Session>,
    pub thread_level: usize,
    pub errhandler: RefCell<Rc<Errhandler>>,
}
object!(Session, null: 0x3800_0000, Session, "session");
