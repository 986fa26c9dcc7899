//! Error handlers, classes and strings, and what happens when a call fails.

use std::cell::RefCell;
use std::rc::Rc;

use holdfast_mpi_bindings::call;

use super::arguments::{Array, Callback, Out, Text};
use super::environment::is_running;
use crate::abi;
use crate::communicator::{Comm, Communicator};
use crate::errhandler::{self, Errhandler, HandlerFn, HandlerProxy, Reaction};
use crate::error::{Error, Result};
use crate::handles::{self, Global, Object};

/// Codes are plain classes, which programs like to compare. The latest failure's detail is kept for `MPI_Error_string`.
static LATEST: Global<RefCell<Option<(i32, String)>>> = Global::new(RefCell::new(None));

/// Gives a failure to the communicator's handler, or else the world's, and returns the code for the caller.
#[cold]
pub fn raise(call: &str, comm: i32, error: Error) -> i32 {
    let (mut code, detail) = (error.code(), format!("{call}: {}", error.detail()));
    let comm = handles::find::<Communicator>(error.comm().unwrap_or(comm)).or_else(|_| handles::find(abi::COMM_WORLD));
    let Some(comm) = comm.ok().filter(|_| is_running()) else { holdfast_rank::abort(1, &detail) };
    let (reaction, mut handle) = (comm.errhandler.borrow().reaction.get(), comm.handle());
    LATEST.replace(Some((code, detail)));
    match reaction {
        Reaction::Abort => holdfast_rank::abort(exit_code(code), &String::from_utf8_lossy(&explain(code))),
        Reaction::Return => {}
        // SAFETY: the program registered the function as a communicator's error handler.
        Reaction::Call(handler, None) => unsafe { handler(&mut handle, &mut code) },
        Reaction::Call(handler, Some(proxy)) => {
            // SAFETY: the C++ library gave this proxy for the handlers that it registers.
            unsafe { proxy(0, &mut handle, &mut code, handler) };
            // That library would call the handler again for any code that came back.
            return 0;
        }
    }
    code
}

/// Whether the program goes on after an error on this communicator.
pub fn returns_errors(comm: i32) -> bool {
    let goes_on = |comm: Rc<Communicator>| !matches!(comm.errhandler.borrow().reaction.get(), Reaction::Abort);
    is_running() && handles::find(comm).is_ok_and(goes_on)
}

/// The class, as MPICH exits with, unless the shell would see it as success.
fn exit_code(code: i32) -> i32 {
    (errhandler::class_of(code) & 0xff).max(1)
}

fn explain(code: i32) -> Vec<u8> {
    let text = errhandler::text_of(code);
    match &*LATEST.borrow() {
        Some((latest, detail)) if *latest == code && !errhandler::is_added(code) => {
            [&text, b" in ".as_slice(), detail.as_bytes()].concat()
        }
        _ => text,
    }
}

#[call(Comm_create_errhandler, Errhandler_create)]
fn comm_create_errhandler(function: Callback<HandlerFn>, errhandler: Out<i32>) -> Result {
    let reaction = Reaction::Call(function.required()?, None).into();
    errhandler.set(handles::give(&handles::create(|handle| Errhandler { handle, reaction })))
}

#[call(MPII_Errhandler_set_cxx)]
fn errhandler_set_cxx(errhandler: Rc<Errhandler>, proxy: Callback<HandlerProxy>) -> Result {
    if let Reaction::Call(function, _) = errhandler.reaction.get() {
        errhandler.reaction.set(Reaction::Call(function, proxy.0));
    }
    Ok(())
}

#[call(Comm_set_errhandler, Errhandler_set)]
fn comm_set_errhandler(comm: Comm, errhandler: Rc<Errhandler>) -> Result {
    comm.errhandler.replace(errhandler);
    Ok(())
}

/// C++ programs set the default for files whether or not they use any. No file can be opened, so it has no effect.
#[call(File_set_errhandler)]
fn file_set_errhandler(_file: usize, _errhandler: Rc<Errhandler>) -> Result {
    Ok(())
}

#[call(Comm_get_errhandler, Errhandler_get)]
fn comm_get_errhandler(comm: Comm, errhandler: Out<i32>) -> Result {
    errhandler.set(handles::give(&comm.errhandler.borrow()))
}

#[call(Comm_call_errhandler)]
fn comm_call_errhandler(comm: Comm, code: i32) -> Result {
    raise("MPI_Comm_call_errhandler", comm.handle(), Error::with_code(code, format_args!("the program raised {code}")));
    Ok(())
}

#[call(Errhandler_free)]
fn errhandler_free(errhandler: Out<i32>) -> Result {
    errhandler.free::<Errhandler>(|_| Ok(()))
}

#[call(Error_class, anytime)]
fn error_class(code: i32, class: Out<i32>) -> Result {
    class.set(errhandler::class_of(code))
}

#[call(Error_string, anytime)]
fn error_string(code: i32, text: Array<u8>, length: Out<i32>) -> Result {
    length.set(text.write_text(abi::MAX_ERROR_STRING, &explain(code))?)
}

#[call(Add_error_class)]
fn add_error_class(class: Out<i32>) -> Result {
    class.set(errhandler::add_code(None))
}

#[call(Add_error_code)]
fn add_error_code(class: i32, code: Out<i32>) -> Result {
    code.set(errhandler::add_code(Some(class)))
}

#[call(Add_error_string)]
fn add_error_string(code: i32, text: Text) -> Result {
    errhandler::set_text(code, text.bytes()?)
}
