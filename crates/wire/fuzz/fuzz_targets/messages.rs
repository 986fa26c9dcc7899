//! Whatever bytes arrive, decoding neither crashes nor takes much memory, and what it gives can be passed on.
#![no_main]

use holdfast_protocol::io::frame::Packet;
use holdfast_protocol::cluster::LogEntry;
use holdfast_wire::{Program, Request, Response, decode, encode};

fn try_as<T: serde::Serialize + serde::de::DeserializeOwned>(bytes: &[u8]) {
    if let Some(value) = decode::<T>(bytes) {
        assert!(decode::<T>(&encode(&value)).is_some());
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let decoders = [try_as::<Packet>, try_as::<LogEntry>, try_as::<Request>, try_as::<Response>, try_as::<Program>];
    if let Some((which, bytes)) = input.split_first() {
        decoders[usize::from(*which) % decoders.len()](bytes);
    }
});
