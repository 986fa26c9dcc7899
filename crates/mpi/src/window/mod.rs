//! One-sided communication, as messages that the target carries out.
//!
//! An operation is one message. Applying it changes only the target's own memory, which a restore takes back together
//! with the message's place in its stream, so it is applied exactly once. [`active`] applies an epoch's operations in
//! rank order. [`passive`] applies them as they come, and the runtime records that order.

mod active;
mod memory;
mod operation;
mod passive;
mod server;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

pub use memory::{Memory, flavor};
pub use operation::{Action, Operation};
use serde::Serialize;

pub use self::server::Lock;
use crate::attributes::Attributes;
use crate::buffer::Buffer;
use crate::collective::{Round, spread};
use crate::communicator::Comm;
use crate::creation;
use crate::datatype::description;
use crate::errhandler::{ERRORS_ARE_FATAL, Errhandler};
use crate::error::{Result, ensure, error};
use crate::group::Members;
use crate::handles::{self, Global, Handle, object};
use crate::header::{Header, Pattern, Traffic};
use crate::info::Hints;
use crate::matching::Ticket;
use crate::progress::{self, matcher};

pub type Win = Rc<Window>;

pub struct Window {
    handle: Handle<Window>,
    /// A duplicate that the program never sees.
    pub comm: Comm,
    pub memory: Memory,
    epoch: RefCell<Epoch>,
    active: active::State,
    /// What this rank has under way at passive targets, by their world ranks.
    targets: RefCell<BTreeMap<u32, passive::Target>>,
    /// What other ranks have under way here.
    origins: RefCell<server::Origins>,
    pub errhandler: RefCell<Rc<Errhandler>>,
    pub name: RefCell<Vec<u8>>,
    pub hints: RefCell<Hints>,
    pub attributes: Attributes,
}
object!(Window, null: 0x2000_0000, Win, "window");

/// This rank's access epoch.
#[derive(Clone)]
enum Epoch {
    None,
    /// A fence has opened one, though any other kind may take its place before the first operation.
    Fence,
    Started(Members),
    /// Some ranks are locked, one by one.
    Locked,
    LockedAll(Lock),
}

/// The windows by their communicators' identities.
static WINDOWS: Global<RefCell<BTreeMap<u64, Win>>> = Global::new(RefCell::new(BTreeMap::new()));

fn edit_windows(edit: impl FnOnce(&mut BTreeMap<u64, Win>) -> Option<Win>) {
    let mut windows = WINDOWS.borrow_mut();
    edit(&mut windows);
    progress::SERVER.set(server::serve);
    progress::IS_LOCKING.set(|| {
        WINDOWS.borrow().values().any(|window| matches!(*window.epoch.borrow(), Epoch::Locked | Epoch::LockedAll(_)))
    });
    holdfast_rank::expect_requests(windows.values().any(|window| window.comm.local.size() > 1));
}

impl Window {
    pub fn create(comm: &Comm, memory: Memory) -> Result<Win> {
        comm.require_intra()?;
        let comm = creation::of_known(comm, comm.local.clone().into())?.expect("this rank is in its own communicator");
        let errhandler = handles::find::<Errhandler>(ERRORS_ARE_FATAL)?.into();
        let window = handles::create(|handle| Window {
            handle,
            comm,
            memory,
            epoch: Epoch::None.into(),
            active: active::State::default(),
            targets: RefCell::default(),
            origins: RefCell::default(),
            errhandler,
            name: RefCell::default(),
            hints: RefCell::default(),
            attributes: Attributes::default(),
        });
        edit_windows(|windows| windows.insert(window.identity(), window.clone()));
        progress::serve_for_other_threads();
        Ok(window)
    }

    /// Returns once no rank can ask for the window's memory.
    pub fn close(&self) -> Result {
        self.require_no_access()?;
        ensure!(!self.active.is_exposed(), RmaSync, "the window is posted; call MPI_Win_wait first");
        progress::run(Round::next(&self.comm).run(spread::barrier))?;
        edit_windows(|windows| windows.remove(&self.identity()));
        Ok(())
    }

    fn identity(&self) -> u64 {
        self.comm.identity.get().0
    }

    fn require_no_access(&self) -> Result {
        let is_idle = matches!(*self.epoch.borrow(), Epoch::None | Epoch::Fence) && self.active.is_idle();
        ensure!(is_idle, RmaSync, "an access epoch is still open on this window");
        Ok(())
    }

    /// Starts an operation at a world rank. `data` go with it, and what it fetches goes `into` a buffer.
    pub fn access(&self, target: u32, operation: Operation, data: Option<&Buffer>, into: Option<Buffer>) -> Result {
        let epoch = self.epoch.borrow().clone();
        match epoch {
            Epoch::None => return Err(error!(RmaSync, "no access epoch is open on this window")),
            Epoch::Fence => self.access_after_fence(target, &operation, data, into),
            Epoch::Started(group) => {
                ensure!(group.contains(target), RmaSync, "the target is not in the group of MPI_Win_start");
                self.access_after_start(target, operation, data, into);
            }
            Epoch::Locked | Epoch::LockedAll(_) => {
                self.access_under_lock(target, operation, data, into)?.inspect(|&reply| matcher().abandon(reply));
            }
        }
        Ok(())
    }

    fn send(&self, traffic: Traffic, to: u32, tag: i32, what: &impl Serialize, data: Option<&Buffer>) {
        let what = postcard::to_extend(what, Vec::with_capacity(128)).expect("numbers can be encoded");
        let header = Header::new(self.comm.context(traffic), to, tag, what.len() + data.map_or(0, Buffer::bytes));
        match data {
            Some(data) => matcher().send_after(header, &what, data),
            None => matcher().send_bytes(header, &what),
        }
    }

    fn post(&self, traffic: Traffic, from: u32, tag: i32, into: Option<Buffer>) -> Ticket {
        matcher().post(self.pattern(traffic, Some(from), tag), into)
    }

    fn pattern(&self, traffic: Traffic, peer: Option<u32>, tag: i32) -> Pattern {
        Pattern { context: self.comm.context(traffic), peer, tag: Some(tag) }
    }

    /// Carries out an operation, and sends back what it fetches. After a failure that is nothing, so that no rank hangs.
    fn apply(&self, operation: &Operation, data: &[u8], traffic: Traffic, origin: u32, tag: i32) -> Result {
        let header = |bytes| Header::new(self.comm.context(traffic), origin, tag, bytes);
        let target = self.memory.locate(operation.displacement, operation.count, description::decode(operation.layout));
        if operation.action.fetches() {
            match &target {
                Ok(target) => matcher().send(header(target.bytes()), target),
                Err(_) => matcher().send_bytes(header(0), &[]),
            }
        }
        let blame = |problem: crate::error::Error| {
            error!(RmaRange, "world rank {origin} to world rank {}: {}", self.comm.me(), problem.detail())
        };
        operation.action.apply(&target.map_err(blame)?, data)
    }
}
