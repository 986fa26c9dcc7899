//! A descendant that proves to be the MPI program asks the provisional process for the rank's place.

use holdfast_files::wire::Request;
use rustix::event::{PollFd, PollFlags};
use rustix::io::{Errno, Result, retry_on_intr};
use rustix::net::{self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use super::{JOINED, PATIENCE, processes, put_at};
use crate::files::{Files, borrowed, children};

/// The key of the record that the program has ended, and its wrapper may have gone on.
pub(super) const ENDED: u64 = 1 << 60;
const LONGEST_NAP: Duration = Duration::from_millis(50);

static IS_RESTORED: AtomicBool = AtomicBool::new(false);
static HAS_ASKED: AtomicBool = AtomicBool::new(false);

pub(crate) fn after_snapshot(restored: bool) {
    IS_RESTORED.fetch_or(restored, Relaxed);
}

/// Gets the rank's descriptors, and an exec state, if some provisional process has them.
pub(crate) fn claim() {
    if super::take_exec_state() {
        return;
    }
    let Some(folder) = holdfast_rank::scratch_dir_of_ancestors().map(|it| super::folder_in(&it)) else { return };
    let provisional = || String::from_utf8_lossy(&processes::read(folder.join(JOINED))).parse().ok();
    let Some(wrapper) = provisional().filter(|it| *it != super::own_id()) else { return };
    HAS_ASKED.store(true, Relaxed);
    let Err(error) = ask(&folder, wrapper, || provisional() == Some(wrapper)).and_then(receive) else { return };
    let (rank, name) = (std::env::var("HOLDFAST_RANK").unwrap_or_default(), processes::name_of(wrapper));
    let why = match error {
        Errno::TIMEDOUT => format!("that has not waited for anything in {} s, or uses MPI itself", PATIENCE.as_secs()),
        error => error.to_string(),
    };
    let advice = "Have it wait for the program or execute it, or use a shell script";
    holdfast_rank::abort(1, &format!("holdfast: the program cannot take over rank {rank} from {name}: {why}. {advice}"))
}

/// A wrapper demands a checkpoint in order to be saved after its children. One of the program would only lose it.
pub(crate) fn withdraw_wrappers_demands() {
    if HAS_ASKED.swap(false, Relaxed) {
        holdfast_rank::withdraw_demands();
    }
}

fn ask(folder: &Path, wrapper: i32, is_offered: impl Fn() -> bool) -> Result<OwnedFd> {
    let listener = super::socket()?;
    net::bind(&listener, &super::address(folder, wrapper)?).and_then(|()| net::listen(&listener, 8))?;
    let mut waited = Duration::ZERO;
    while waited < PATIENCE {
        is_offered().then(|| holdfast_rank::request(wrapper));
        let nap = (waited / 4).clamp(Duration::from_millis(1), LONGEST_NAP);
        if rustix::event::poll(&mut [PollFd::new(&listener, PollFlags::IN)], nap.try_into().ok().as_ref()) == Ok(1) {
            let connection = net::accept_with(&listener, net::SocketFlags::CLOEXEC)?;
            if net::sockopt::socket_peercred(&connection)?.pid.as_raw_pid() == wrapper {
                return Ok(connection);
            }
        }
        waited += nap;
    }
    Err(Errno::TIMEDOUT)
}

/// Each message has a descriptor, and the number that it is to have here. The exec state is the last.
fn receive(connection: OwnedFd) -> Result<()> {
    loop {
        let (mut room, mut number) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [0; 4]);
        let (mut rights, flags) = (RecvAncillaryBuffer::new(&mut room), RecvFlags::CMSG_CLOEXEC);
        retry_on_intr(|| net::recvmsg(&connection, &mut [IoSliceMut::new(&mut number)], &mut rights, flags))?;
        let Some(RecvAncillaryMessage::ScmRights(mut all)) = rights.drain().next() else {
            return Err(Errno::CONNRESET);
        };
        let (file, number) = (all.next().ok_or(Errno::MFILE)?, i32::from_le_bytes(number));
        if let Ok(old) = borrowed(number).and_then(rustix::fs::fstat) {
            holdfast_rank::replace_stream(&old, &rustix::fs::fstat(&file)?);
        }
        put_at(&file, number)?;
        if number == holdfast_rank::EXEC_STATE {
            return Ok(());
        }
    }
}

impl Files {
    /// False if the program had a wrapper, which a restore has left behind. That is then said.
    pub(in crate::files) fn finish_for_wrapper(&mut self) -> bool {
        let Some(name) = self.wrapper.clone() else { return true };
        holdfast_rank::keyed_outcome(ENDED, || Some(Vec::new()));
        // By the answer that record is stable, and the wrapper will find all that the program has written.
        self.client.request(&Request::Settle).ok();
        let is_lost = IS_RESTORED.load(Relaxed) && !crate::wrappers::are_unprotected();
        if is_lost {
            children::say(&format!(
                "holdfast: the program of rank {} has ended, but {name}, which started it, was lost when the rank was \
                 restored. What that would have done since is missing. Have it execute the program, or use a shell script; \
                 or set HOLDFAST_SCRIPTS=machine if it only waits\n",
                self.rank
            ));
        }
        !is_lost
    }
}
