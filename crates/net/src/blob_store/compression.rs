//! LZ4, used only while a byte costs more to send than to compress away (journal/delta-transfer.md).

use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lz4_flex::block;
use rustix::time::ClockId;

use super::PullError;
use crate::tcp_info::TcpInfo;

/// Nanoseconds of processor, at both ends together, for each byte that goes through LZ4.
const COST: f64 = 2.5;
/// The network is judged by about the last so many bytes, and not by fewer than so many.
const REMEMBERED: u64 = 128 << 20;
const MEASURED_MIN: u64 = 4 << 20;
/// Bytes are judged by so many pieces of this length.
const SAMPLES: usize = 8;
const SAMPLE: usize = 2048;

/// What this machine's recent transfers have cost. It takes no lock, and may now and then lose a step.
#[derive(Default)]
pub(super) struct NetworkCost {
    nanoseconds: AtomicU64,
    bytes: AtomicU64,
    /// Whether the puller of the last image had most of its pages.
    mostly_unchanged: AtomicBool,
}

impl NetworkCost {
    fn of_a_byte(&self) -> f64 {
        let (nanoseconds, bytes) = (self.nanoseconds.load(Relaxed), self.bytes.load(Relaxed));
        if bytes < MEASURED_MIN { 0.0 } else { nanoseconds as f64 / bytes as f64 }
    }

    /// Whether compressing anything could pay.
    pub fn is_dear(&self) -> bool {
        self.of_a_byte() > COST
    }

    pub fn note_unchanged(&self, mostly: bool) {
        self.mostly_unchanged.store(mostly, Relaxed);
    }

    /// Whether a base would save the next image most of its time.
    pub fn favours_bases(&self) -> bool {
        self.is_dear() && self.mostly_unchanged.load(Relaxed)
    }

    fn add(&self, cost: Duration, bytes: usize) {
        let halvings = u32::from(self.bytes.load(Relaxed) > REMEMBERED);
        for (sum, more) in [(&self.nanoseconds, cost.as_nanos() as u64), (&self.bytes, bytes as u64)] {
            sum.store((sum.load(Relaxed) >> halvings) + more, Relaxed);
        }
    }
}

/// Measures one connection. Sending costs processor time, which the receiver is taken to match, or time on the wire if
/// that is more. Waiting for the receiver does not count, since compression would not shorten that.
pub(super) struct Meter<'a> {
    network: &'a NetworkCost,
    processor: Duration,
    counted: Duration,
}

impl<'a> Meter<'a> {
    pub fn new(network: &'a NetworkCost) -> Self {
        Self { network, processor: Duration::ZERO, counted: Duration::ZERO }
    }

    /// Notes that this thread has been sending `bytes` since its processor time was `began`.
    pub fn sent(&mut self, socket: &TcpStream, bytes: usize, began: Duration) {
        self.processor += processor_time() - began;
        let cost = (2 * self.processor).max(TcpInfo::of(socket).time_on_the_wire()).max(self.counted);
        self.network.add(cost - std::mem::replace(&mut self.counted, cost), bytes);
    }
}

/// This thread's.
pub(super) fn processor_time() -> Duration {
    rustix::time::clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Whether a sample of `bytes` shrinks by enough.
pub(super) fn pays(bytes: &[u8], network: &NetworkCost) -> bool {
    if !network.is_dear() || bytes.len() < SAMPLE {
        return false;
    }
    let mut output = [0; block::get_maximum_output_size(SAMPLE)];
    let pieces = bytes.chunks_exact((bytes.len() / SAMPLES).max(SAMPLE));
    let before = pieces.len() * SAMPLE;
    let after: usize = pieces.map(|piece| block::compress_into(&piece[..SAMPLE], &mut output).unwrap_or(SAMPLE)).sum();
    (1.0 - after as f64 / before as f64) * network.of_a_byte() > COST
}

/// False if `output` is no shorter.
pub(super) fn compress(bytes: &[u8], output: &mut Vec<u8>) -> bool {
    output.resize(block::get_maximum_output_size(bytes.len()), 0);
    let length = block::compress_into(bytes, output).unwrap_or(bytes.len());
    output.truncate(length);
    length < bytes.len()
}

pub(super) fn decompress<'a>(bytes: &[u8], length: usize, output: &'a mut Vec<u8>) -> Result<&'a [u8], PullError> {
    output.resize(length, 0);
    block::decompress_into(bytes, output).ok().filter(|count| *count == length).ok_or(PullError::Corrupt)?;
    Ok(output)
}

#[cfg(test)]
mod tests {
    use super::super::delta::{Decoder, Encoder};
    use super::super::parcel::{Parcel, STEP, Source};
    use super::*;

    /// How many bytes are sent for one step, where a megabyte takes so many milliseconds.
    fn sent(step: &[u8], milliseconds: u64) -> usize {
        let (network, mut decoder, mut decoded) = (NetworkCost::default(), Decoder::default(), vec![0; step.len()]);
        network.add(Duration::from_millis(10 * milliseconds), 10_000_000);
        let parcel = Parcel::published(Source::Ranges(vec![step.to_vec().into()]));
        let Some(mut encoder) = Encoder::for_parcel(&parcel, Vec::new(), &network) else { return step.len() };
        decoder.delta = encoder.encode(step).clone();
        decoder.decode(&mut decoded).unwrap();
        assert!(decoded == step);
        decoder.delta.literals.len()
    }

    #[test]
    fn bytes_are_compressed_only_if_what_that_saves_is_dearer() {
        let with_zeros = |percent: usize| {
            let byte = |at: usize| if at % 1000 < 10 * percent { 0 } else { fastrand::u8(..) };
            Vec::from_iter((0..STEP - 5).map(byte))
        };
        let shrinks = |percent, milliseconds| sent(&with_zeros(percent), milliseconds) < STEP - 5;
        assert!(shrinks(60, 13) && shrinks(10, 100));
        assert!(!shrinks(60, 1) && !shrinks(10, 13) && !shrinks(0, 100));
    }
}
