//! Error handlers, classes and strings, and what happens when a call fails.

use std::cell::RefCell;
use std::rc::Rc;

use holdfast_mpi_bindings::local;

use super::arguments::{Array, Callback, Out, Text};
use super::environment::is_running;
use crate::abi;
use crate::communicator::{Comm, Communicator};
use crate::errhandler::{self, Errhandler, HandlerFn, HandlerProxy, Reaction};
use crate::error::{Error, Result};
use crate::file::{self, File};
use crate::handles::{self, Global, Object};
use crate::session::Session;
use crate::window::{Win, Window};

/// Codes are plain classes, which programs like to compare. The latest failure's detail is kept for `MPI_Error_string`.
static LATEST: Global<RefCell<Option<(i32, String)>>> = Global::new(RefCell::new(None));

fn handler_of(owner: i32) -> Option<Rc<Errhandler>> {
    let of_comm = handles::find(owner).map(|comm: Comm| comm.errhandler.borrow().clone());
    let of_window = |_| handles::find(owner).map(|window: Win| window.errhandler.borrow().clone());
    let of_session = |_| handles::find(owner).map(|session: Rc<Session>| session.errhandler.borrow().clone());
    let of_file = |_| match owner {
        File::NULL => file::default_handler(),
        _ => handles::find(owner).map(|file: Rc<File>| file.errhandler.borrow().clone()),
    };
    of_comm.or_else(of_file).or_else(of_window).or_else(of_session).or_else(|_| handles::find(owner)).ok()
}

/// Gives a failure to the handler of a communicator, window, file or session, or to the one that the call was given, and returns
/// the code for the caller.
#[cold]
pub fn raise(call: &str, owner: i32, error: Error) -> i32 {
    let (mut code, detail) = (error.code(), format!("{call}: {}", error.detail()));
    // MPI-4.0 names the first for an error without an object. Programs for earlier versions set only the world's.
    let default = if returns_errors(abi::COMM_SELF) { abi::COMM_SELF } else { abi::COMM_WORLD };
    let owners = [error.comm().unwrap_or(owner), default];
    let found = owners.into_iter().find_map(|owner| Some((owner, handler_of(owner)?))).filter(|_| is_running());
    let Some((owner, errhandler)) = found else { holdfast_rank::abort(1, &detail) };
    let owner = if handles::find::<Errhandler>(owner).is_ok() { Communicator::NULL } else { owner };
    // A file's handler reads a whole `MPI_File`, and any other the first half of this.
    let mut handle = [if owner == File::NULL { 0 } else { owner }, 0];
    let (reaction, handle) = (errhandler.reaction.get(), handle.as_mut_ptr());
    LATEST.replace(Some((code, detail)));
    match reaction {
        Reaction::Abort => holdfast_rank::abort(exit_code(code), &String::from_utf8_lossy(&explain(code))),
        Reaction::Return => {}
        // SAFETY: the program registered the function as an error handler for this kind of object.
        Reaction::Call(handler, None) => holdfast_rank::call_back(|| unsafe { handler(handle, &mut code) }),
        Reaction::Call(handler, Some(proxy)) => {
            let kind = match errhandler.owner_kind {
                Some(File::NULL) => 1,
                Some(Window::NULL) => 2,
                _ => 0,
            };
            // SAFETY: the C++ library gave this proxy for the handlers that it registers.
            holdfast_rank::call_back(|| unsafe { proxy(kind, handle, &mut code, handler) });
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

fn create_for<T: Object>(function: Callback<HandlerFn>, errhandler: Out<i32>) -> Result {
    let (reaction, owner_kind) = (Reaction::Call(function.required()?, None).into(), Some(T::NULL));
    errhandler.set(handles::give(&handles::create(|handle| Errhandler { handle, reaction, owner_kind })))
}

fn raise_for_program(call: &str, owner: i32, code: i32) -> Result {
    raise(call, owner, Error::with_code(code, format_args!("the program raised {code}")));
    Ok(())
}

/// The four calls that each kind of object with a handler has.
macro_rules! handler_calls {
    ($($kind:ident as $parameter:ty: ($($create:ident),+), ($($set:ident),+), ($($get:ident),+), $call:ident;)*) => {$(
        #[allow(non_snake_case, reason = "named as the MPI call is")]
        mod $call {
            use super::*;

            #[local($($create),+, anytime)]
            fn create(function: Callback<HandlerFn>, errhandler: Out<i32>) -> Result {
                create_for::<$kind>(function, errhandler)
            }

            #[local($($set),+)]
            fn set(owner: $parameter, errhandler: Rc<Errhandler>) -> Result {
                owner.errhandler.replace(errhandler.suiting::<$kind>()?);
                Ok(())
            }

            #[local($($get),+)]
            fn get(owner: $parameter, errhandler: Out<i32>) -> Result {
                errhandler.set(handles::give(&owner.errhandler.borrow()))
            }

            #[local($call)]
            fn invoke(owner: $parameter, code: i32) -> Result {
                raise_for_program(concat!("MPI_", stringify!($call)), owner.handle(), code)
            }
        }
    )*};
}

handler_calls! {
    Communicator as Comm: (Comm_create_errhandler, Errhandler_create), (Comm_set_errhandler, Errhandler_set),
        (Comm_get_errhandler, Errhandler_get), Comm_call_errhandler;
    Window as Win: (Win_create_errhandler), (Win_set_errhandler), (Win_get_errhandler), Win_call_errhandler;
    Session as Rc<Session>: (Session_create_errhandler), (Session_set_errhandler), (Session_get_errhandler),
        Session_call_errhandler;
}

#[local(MPII_Errhandler_set_cxx)]
fn errhandler_set_cxx(errhandler: Rc<Errhandler>, proxy: Callback<HandlerProxy>) -> Result {
    if let Reaction::Call(function, _) = errhandler.reaction.get() {
        errhandler.reaction.set(Reaction::Call(function, proxy.0));
    }
    Ok(())
}

#[local(File_create_errhandler)]
fn file_create_errhandler(function: Callback<HandlerFn>, errhandler: Out<i32>) -> Result {
    create_for::<File>(function, errhandler)
}

/// `MPI_FILE_NULL` has a handler too.
fn file_or_null(file: usize) -> Result<Option<Rc<File>>> {
    (file != 0).then(|| handles::find(file::handle_of(file))).transpose()
}

#[local(File_set_errhandler)]
fn file_set_errhandler(file: usize, errhandler: i32) -> Result {
    let errhandler = handles::find(errhandler).and_then(Errhandler::suiting::<File>);
    let errhandler = errhandler.map_err(|error| error.on(Some(file::handle_of(file))))?;
    match file_or_null(file)? {
        Some(file) => drop(file.errhandler.replace(errhandler)),
        None => drop(file::DEFAULT_HANDLER.replace(Some(errhandler))),
    }
    Ok(())
}

#[local(File_get_errhandler)]
fn file_get_errhandler(file: usize, errhandler: Out<i32>) -> Result {
    let found = file_or_null(file)?.map_or_else(file::default_handler, |file| Ok(file.errhandler.borrow().clone()))?;
    errhandler.set(handles::give(&found))
}

#[local(File_call_errhandler)]
fn file_call_errhandler(file: usize, code: i32) -> Result {
    raise_for_program("MPI_File_call_errhandler", file::handle_of(file), code)
}

#[local(Errhandler_free, anytime)]
fn errhandler_free(errhandler: Out<i32>) -> Result {
    errhandler.free::<Errhandler>(|_| Ok(()))
}

#[local(Error_class, anytime)]
fn error_class(code: i32, class: Out<i32>) -> Result {
    class.set(errhandler::class_of(code))
}

#[local(Error_string, anytime)]
fn error_string(code: i32, text: Array<u8>, length: Out<i32>) -> Result {
    length.set(text.write_text(abi::MAX_ERROR_STRING, &explain(code))?)
}

#[local(Add_error_class)]
fn add_error_class(class: Out<i32>) -> Result {
    class.set(errhandler::add_code(None))
}

#[local(Add_error_code)]
fn add_error_code(class: i32, code: Out<i32>) -> Result {
    code.set(errhandler::add_code(Some(class)))
}

#[local(Add_error_string)]
fn add_error_string(code: i32, text: Text) -> Result {
    errhandler::set_text(code, text.bytes()?)
}
