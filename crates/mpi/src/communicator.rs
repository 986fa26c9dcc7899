//! Communicators, and the contexts that keep their messages apart.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use crate::abi::{self, Status};
use crate::attributes::Attributes;
use crate::errhandler::{ERRORS_ARE_FATAL, Errhandler};
use crate::error::{Result, ensure, error};
use crate::group::Members;
use crate::handles::{self, Global, Handle, object};
use crate::header::{Context, Header, Pattern, Traffic};
use crate::info::Hints;
use crate::topology::Topology;

/// Names a communicator on all of its ranks: the world rank that minted the name, and that rank's serial number.
/// Names are unique without any agreement, so a new communicator costs one broadcast, and many can be made at once.
#[derive(Clone, Copy)]
pub struct Identity(pub u64);

/// Serial numbers 0 and 1 are the world's and `MPI_COMM_SELF`'s.
static NEXT_IDENTITY: Global<Cell<u64>> = Global::new(Cell::new(2));
const SERIAL_BITS: u32 = 38;

impl Identity {
    pub fn mint() -> Identity {
        Identity(NEXT_IDENTITY.replace(NEXT_IDENTITY.get() + 1))
    }
}

pub type Comm = Rc<Communicator>;

pub struct Communicator {
    handle: Handle<Communicator>,
    /// Changes once, when `MPI_Comm_idup` completes.
    pub identity: Cell<Identity>,
    pub local: Members,
    pub rank: usize,
    /// The other group of an intercommunicator.
    pub remote: Option<Members>,
    pub topology: Option<Rc<Topology>>,
    /// Non-blocking and persistent collectives so far, which all ranks count alike.
    collectives: Cell<i32>,
    /// Partitioned requests made so far, by whether they send, their peer and their tag.
    pub partitioned: RefCell<BTreeMap<(bool, u32, i32), u64>>,
    pub errhandler: RefCell<Rc<Errhandler>>,
    pub name: RefCell<Vec<u8>>,
    pub hints: RefCell<Hints>,
    pub attributes: Attributes,
}
object!(Communicator, null: abi::COMM_NULL, Comm, "communicator");

/// Who is in a communicator, and how they are arranged.
pub struct Membership {
    pub local: Members,
    pub remote: Option<Members>,
    pub topology: Option<Rc<Topology>>,
}

impl From<Members> for Membership {
    fn from(local: Members) -> Membership {
        Membership { local, remote: None, topology: None }
    }
}

pub fn install(me: u32, size: u32) {
    NEXT_IDENTITY.set(NEXT_IDENTITY.get() | u64::from(me) << SERIAL_BITS);
    let fatal = handles::find::<Errhandler>(ERRORS_ARE_FATAL).expect("handlers are installed first");
    let define = |handle, serial, name: &str, members: Members| {
        handles::predefine(handle, |handle| Communicator {
            name: Vec::from(name).into(),
            ..Communicator::new(handle, Identity(serial), members.into(), me, fatal.clone())
        });
    };
    define(abi::COMM_WORLD, 0, "MPI_COMM_WORLD", Members::range(0, size));
    define(abi::COMM_SELF, 1, "MPI_COMM_SELF", Members::range(me, 1));
}

impl Communicator {
    fn new(handle: Handle<Self>, identity: Identity, who: Membership, me: u32, errhandler: Rc<Errhandler>) -> Self {
        Communicator {
            handle,
            identity: identity.into(),
            rank: who.local.rank_of(me).expect("a rank makes only communicators that it is in"),
            local: who.local,
            remote: who.remote,
            topology: who.topology,
            collectives: Cell::new(0),
            partitioned: RefCell::default(),
            errhandler: errhandler.into(),
            name: RefCell::default(),
            hints: RefCell::default(),
            attributes: Attributes::default(),
        }
    }

    /// A communicator with this one's error handler, unless this rank is not in it or it has nobody to talk to.
    pub fn derive(&self, identity: Identity, who: Membership) -> Option<Comm> {
        let exists = who.local.contains(self.me()) && who.remote.as_ref().is_none_or(|remote| remote.size() > 0);
        let errhandler = self.errhandler.borrow().clone();
        exists.then(|| handles::create(|handle| Communicator::new(handle, identity, who, self.me(), errhandler)))
    }

    pub fn membership(&self) -> Membership {
        Membership { local: self.local.clone(), remote: self.remote.clone(), topology: self.topology.clone() }
    }

    /// This process's world rank.
    pub fn me(&self) -> u32 {
        self.local.peer(self.rank)
    }

    /// The group that sources, destinations and roots refer to.
    pub fn others(&self) -> &Members {
        self.remote.as_ref().unwrap_or(&self.local)
    }

    pub fn context(&self, traffic: Traffic) -> Context {
        Context::new(self.identity.get().0, traffic)
    }

    pub fn next_collective(&self) -> i32 {
        self.collectives.replace(self.collectives.get().wrapping_add(1) & i32::MAX)
    }

    pub fn require_intra(&self) -> Result {
        ensure!(self.remote.is_none(), Comm, "this call does not take an intercommunicator");
        Ok(())
    }

    pub fn require_inter(&self) -> Result<&Members> {
        self.remote.as_ref().ok_or_else(|| error!(Comm, "this call needs an intercommunicator"))
    }

    #[inline]
    pub fn peer(&self, rank: i32) -> Result<u32> {
        let size = self.others().size();
        ensure!((rank as usize) < size, Rank, "there is no rank {rank} in a communicator of {size}");
        Ok(self.others().peer(rank as usize))
    }

    /// The header of a message to `destination`, or `None` for `MPI_PROC_NULL`.
    #[inline]
    pub fn header(&self, destination: i32, tag: i32, bytes: usize) -> Result<Option<Header>> {
        check_tag(tag)?;
        if destination == abi::PROC_NULL {
            return Ok(None);
        }
        Ok(Some(Header::new(self.context(Traffic::Program), self.peer(destination)?, tag, bytes)))
    }

    /// What a receive from `source` accepts, or `None` for `MPI_PROC_NULL`.
    #[inline]
    pub fn pattern(&self, source: i32, tag: i32) -> Result<Option<Pattern>> {
        let tag = if tag == abi::ANY_TAG { None } else { Some(check_tag(tag)?) };
        let peer = match source {
            abi::PROC_NULL => return Ok(None),
            abi::ANY_SOURCE => None,
            rank => Some(self.peer(rank)?),
        };
        Ok(Some(Pattern { context: self.context(Traffic::Program), peer, tag }))
    }

    pub fn status(&self, header: &Header) -> Status {
        let source = self.others().rank_of(header.peer).expect("only members know a communicator's context");
        Status::new(source as i32, header.tag, header.bytes)
    }
}

pub fn check_tag(tag: i32) -> Result<i32> {
    ensure!((0..=abi::TAG_MAX).contains(&tag), Tag, "tag {tag} is not between 0 and {}", abi::TAG_MAX);
    Ok(tag)
}
