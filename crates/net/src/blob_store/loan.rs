//! Stored parcels for another thread to copy at its leisure.

use std::io::{self, Write};
use std::sync::Arc;

use holdfast_protocol::types::priority::Priority;

use super::direct::Aligned;
use super::parcel::{Checksum, Parcel, STEP};
use super::precedence::LOOK_EVERY;
use super::{PullError, Shared};

/// Opens a blob store's stored parcels. It blocks.
pub struct Lender(pub(super) Arc<Shared>);

/// A stored parcel that stays readable when it is removed.
pub struct Loan(String, Parcel, Arc<Shared>);

impl Lender {
    /// Fails if the parcel is not stored.
    pub fn lend(&self, name: &str) -> Result<Loan, PullError> {
        self.0.find_stored(name).map(|parcel| Loan(name.to_owned(), parcel, self.0.clone()))
    }
}

impl Loan {
    /// Writes all of the bytes, and then fails if they were damaged. It gives way to all else that this machine sends.
    pub fn copy_to(&self, sink: &mut dyn Write) -> io::Result<()> {
        let Loan(name, parcel, shared) = self;
        let mut flow = shared.sending.flow();
        let (mut checksum, mut buffer) = (Checksum::new(name), Aligned::new(STEP));
        for offset in (0..parcel.length).step_by(STEP) {
            while !flow.claim_step(Priority::Archive) {
                std::thread::sleep(LOOK_EVERY);
            }
            let buffer = &mut buffer[..(parcel.length - offset).min(STEP as u64) as usize];
            parcel.read(offset, buffer)?;
            checksum.add(buffer);
            sink.write_all(buffer)?;
        }
        let is_sound = parcel.vouch(&checksum) == Some(checksum.value());
        if is_sound { Ok(()) } else { Err(io::Error::other(PullError::Corrupt)) }
    }
}
