//! A pool on this computer, for a job that names none, and the harm that `chaos` and `check` do to it.

pub mod folder;
pub mod mischief;
pub mod pool;
mod socket_inode;
pub mod wiring;
