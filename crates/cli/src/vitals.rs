//! Asks agents how their machines are doing.

use std::time::Duration;

use anyhow::{Result, bail};
use holdfast_wire::{Request, Response, Vitals, request};

const AT_ONCE: usize = 64;

pub fn of(address: &str, secret: &[u8], patience: Duration) -> Result<Vitals> {
    match request(address, secret, &Request::Vitals, patience)? {
        Response::Vitals(vitals) => Ok(vitals),
        _ => bail!("it gave an answer that this version does not understand; install the same Holdfast everywhere"),
    }
}

/// In the order of `addresses`.
pub fn of_all(addresses: &[&str], secret: &[u8], patience: Duration) -> Vec<Result<Vitals>> {
    let of_some = |some: &[&str]| {
        std::thread::scope(|scope| {
            let asking: Vec<_> =
                some.iter().map(|address| scope.spawn(move || of(address, secret, patience))).collect();
            asking.into_iter().map(|thread| thread.join().expect("a panic aborts")).collect::<Vec<_>>()
        })
    };
    addresses.chunks(AT_ONCE).flat_map(of_some).collect()
}
