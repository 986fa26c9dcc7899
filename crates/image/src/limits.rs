//! Resource limits. A restored process gets its own as far as its new machine allows, and is told its own in any case.

use holdfast_image_format::syscall;
use rustix::io::{Errno, Result};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The soft and the hard value.
pub type Limit = [u64; 2];

const COUNT: usize = 16;

/// For each resource, what the kernel has had to be given, and what that stands for.
static STAND_FOR: [[[AtomicU64; 2]; 2]; COUNT] = [const { [const { [const { AtomicU64::new(0) }; 2] }; 2] }; COUNT];

fn exchange(resource: usize, new: Option<&Limit>) -> Result<Limit> {
    let (new, mut old) = (new.map_or(std::ptr::null(), std::ptr::from_ref), Limit::default());
    // SAFETY: the kernel reads at most one limit, and writes one.
    let result = unsafe { syscall!(libc::SYS_prlimit64, 0, resource, new, &raw mut old) };
    result.map(|_| old).map_err(|errno| Errno::from_raw_os_error(errno.0))
}

/// The limit as the program knows it.
pub fn get(resource: usize) -> Result<Limit> {
    let real = exchange(resource, None)?;
    let Some(kept) = STAND_FOR.get(resource) else { return Ok(real) };
    let [granted, wanted] = kept.each_ref().map(|limit| limit.each_ref().map(|it| it.load(Relaxed)));
    Ok(if real == granted { wanted } else { real })
}

/// Allows all that the kernel would if [`get`] were true.
pub fn set(resource: usize, wanted: Limit) -> Result<()> {
    let is_allowed = wanted[0] <= wanted[1] && wanted[1] <= get(resource)?[1];
    grant(resource, wanted, if is_allowed { exchange(resource, None)?[1] } else { u64::MAX })
}

fn grant(resource: usize, wanted: Limit, most: u64) -> Result<()> {
    let granted = wanted.map(|value| value.min(most));
    exchange(resource, Some(&granted)).map(|_| note(resource, [granted, wanted]))
}

fn note(resource: usize, limits: [Limit; 2]) {
    let places = STAND_FOR.get(resource).into_iter().flatten().flatten();
    places.zip(limits.as_flattened()).for_each(|(place, value)| place.store(*value, Relaxed));
}

pub(crate) struct Saved([Option<Limit>; COUNT]);

impl Saved {
    pub fn save() -> Saved {
        Saved(std::array::from_fn(|resource| get(resource).ok()))
    }

    pub fn restore(&self) -> Result<()> {
        for (resource, wanted) in self.0.iter().enumerate().filter_map(|(resource, it)| Some((resource, (*it)?))) {
            let real = exchange(resource, None)?;
            match resource as libc::__rlimit_resource_t {
                // The kernel ignores it, and the agent tells its processes apart by it.
                libc::RLIMIT_LOCKS => {}
                // It counts all of the user's threads on this machine, and those of this process have yet to start.
                libc::RLIMIT_NPROC => note(resource, [real, wanted]),
                _ => grant(resource, wanted, real[1])?,
            }
        }
        Ok(())
    }
}
