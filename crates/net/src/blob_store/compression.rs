//! Bit packing or LZ4, used only while a byte costs more to send than to compress away (journal/delta-transfer.md).

use std::io::Read;
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lz4_flex::block;
use rustix::time::ClockId;

use super::packing;
use super::parcel::STEP;
use crate::tcp_info::TcpInfo;

/// Nanoseconds of processor, at both ends together, for each byte that goes through them.
const PACKING_COST: f64 = 0.5;
const LZ4_COST: f64 = 2.5;
/// The network is judged by about the last so many bytes, and not by fewer than so many.
const REMEMBERED: u64 = 128 << 20;
const MEASURED_MIN: u64 = 4 << 20;
/// Bytes are judged by so many pieces of this length.
const SAMPLES: usize = 8;
const SAMPLE: usize = 2048;
/// The most that any codec makes of a step.
pub(super) const LITERALS_MAX: usize = block::get_maximum_output_size(STEP);
const _: () = assert!(packing::room_for(SAMPLE) <= block::get_maximum_output_size(SAMPLE));
const _: () = assert!(packing::room_for(STEP) <= LITERALS_MAX);

/// What this machine's recent transfers have cost. It takes no lock, and may now and then lose a step.
#[derive(Default)]
pub(super) struct NetworkCost {
    nanoseconds: AtomicU64,
    bytes: AtomicU64,
    /// How many share the link just now.
    transfers: AtomicU32,
    /// Whether the puller of the last image had most of its pages.
    mostly_unchanged: AtomicBool,
    /// Whether the ranks' messages are to wait little behind transfers.
    pub keeps_queue_short: AtomicBool,
}

impl NetworkCost {
    fn of_a_byte(&self) -> f64 {
        let (nanoseconds, bytes) = (self.nanoseconds.load(Relaxed), self.bytes.load(Relaxed));
        if bytes < MEASURED_MIN { 0.0 } else { nanoseconds as f64 / bytes as f64 }
    }

    /// Whether even LZ4 could pay.
    pub fn is_dear(&self) -> bool {
        self.of_a_byte() > LZ4_COST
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
    /// The connection's time on the wire when that was last read, and this transfer's share of the link's.
    on_the_wire: Duration,
    link: Duration,
    counted: Duration,
}

impl<'a> Meter<'a> {
    pub fn new(network: &'a NetworkCost, socket: &TcpStream) -> Self {
        network.transfers.fetch_add(1, Relaxed);
        let (processor, link, counted) = Default::default();
        Self { network, processor, on_the_wire: TcpInfo::of(socket).time_on_the_wire(), link, counted }
    }

    /// Notes that this thread has been sending `bytes` since its processor time was `began`.
    pub fn sent(&mut self, socket: &TcpStream, bytes: usize, began: Duration) {
        self.processor += processor_time() - began;
        let before = std::mem::replace(&mut self.on_the_wire, TcpInfo::of(socket).time_on_the_wire());
        self.link += self.on_the_wire.saturating_sub(before) / self.network.transfers.load(Relaxed);
        let cost = (2 * self.processor).max(self.link).max(self.counted);
        self.network.add(cost - std::mem::replace(&mut self.counted, cost), bytes);
    }
}

impl Drop for Meter<'_> {
    fn drop(&mut self) {
        self.network.transfers.fetch_sub(1, Relaxed);
    }
}

/// This thread's.
pub(super) fn processor_time() -> Duration {
    rustix::time::clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// How the pages that are sent are written.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Codec {
    #[default]
    Plain,
    /// Each page by itself.
    Packed,
    /// All of a step's together.
    Lz4,
}

impl Codec {
    /// In the order of their numbers on the wire.
    pub const ALL: [Self; 3] = [Self::Plain, Self::Packed, Self::Lz4];

    /// The one that gets these `pages` across most cheaply, to judge by a sample.
    pub fn cheapest(pages: &[&[u8]], network: &NetworkCost) -> Self {
        let of_a_byte = network.of_a_byte();
        let samples = pages.iter().step_by(pages.len().div_ceil(SAMPLES).max(1)).filter_map(|page| page.get(..SAMPLE));
        let mut output = [0; block::get_maximum_output_size(SAMPLE)];
        let mut cost = |codec, sample: &[u8]| {
            let share = |length: usize| length as f64 / SAMPLE as f64;
            let (work, share) = match codec {
                Self::Packed if of_a_byte > PACKING_COST => (PACKING_COST, share(packing::pack(sample, &mut output))),
                // So short a piece shows about half of what repeats.
                Self::Lz4 if network.is_dear() => {
                    (LZ4_COST, block::compress_into(sample, &mut output).map_or(1.0, share).powi(2))
                }
                _ => (0.0, 1.0),
            };
            ((work + of_a_byte * share) * SAMPLE as f64) as u64
        };
        let total = |codec: &Self| samples.clone().map(|sample| cost(*codec, sample)).sum::<u64>();
        Self::ALL.into_iter().min_by_key(total).unwrap_or_default()
    }

    /// Writes `pages` to the start of `output`, which has [`LITERALS_MAX`] bytes, and gives their length there.
    pub fn encode(self, pages: &[&[u8]], output: &mut [u8], scratch: &mut Vec<u8>) -> usize {
        match self {
            Self::Plain => pages.iter().fold(0, |at, page| {
                output[at..][..page.len()].copy_from_slice(page);
                at + page.len()
            }),
            Self::Packed => pages.iter().fold(0, |at, page| at + packing::pack(page, &mut output[at..])),
            Self::Lz4 => {
                scratch.clear();
                pages.iter().for_each(|page| scratch.extend_from_slice(page));
                block::compress_into(scratch, output).expect("there is room for the worst case")
            }
        }
    }

    /// Fills `pages` from the first `length` bytes of `input`, which is as long as an encoder's output. None if those are malformed.
    pub fn decode(self, input: &[u8], length: usize, pages: &mut [&mut [u8]], scratch: &mut Vec<u8>) -> Option<()> {
        let mut plain = match self {
            Self::Plain => &input[..length],
            Self::Packed => {
                let end = pages.iter_mut().try_fold(0, |at, page| Some(at + packing::unpack(&input[at..], page)?))?;
                return (end == length).then_some(());
            }
            Self::Lz4 => {
                scratch.resize(STEP, 0);
                let length = block::decompress_into(&input[..length], scratch).ok()?;
                &scratch[..length]
            }
        };
        pages.iter_mut().try_for_each(|page| plain.read_exact(page).ok())
    }
}

#[cfg(test)]
mod tests {
    use super::super::delta::{Decoder, Encoder};
    use super::super::parcel::{Parcel, Source};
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
        decoder.delta.length
    }

    #[test]
    fn bytes_are_compressed_only_if_what_that_saves_is_dearer() {
        let with_zeros = |percent: usize| {
            let byte = |at: usize| if at % 1000 < 10 * percent { 0 } else { fastrand::u8(..) };
            Vec::from_iter((0..STEP - 5).map(byte))
        };
        let shrinks = |percent, milliseconds| sent(&with_zeros(percent), milliseconds) < STEP - 5;
        assert!(shrinks(60, 13) && shrinks(10, 100));
        assert!(!shrinks(30, 1) && !shrinks(10, 3) && !shrinks(0, 100));
    }

    #[test]
    fn what_only_lz4_shrinks_is_left_alone_just_under_its_cost() {
        let repeats = Vec::from_iter((0..61).map(|_| fastrand::u8(..))).repeat(STEP / 61);
        assert_eq!([2, 3].map(|milliseconds| sent(&repeats, milliseconds) < repeats.len()), [false, true]);
    }

    #[test]
    fn random_doubles_lose_a_tenth_and_a_smooth_field_more() {
        let share = |field: fn(usize) -> f64| {
            sent(&Vec::from_iter((0..STEP / 8).map(field).flat_map(f64::to_le_bytes)), 13) as f64 / STEP as f64
        };
        assert!(share(|_| fastrand::f64() - 0.5) < 0.92);
        assert!(share(|at| 35.0 + (at as f64 / 100.0).sin()) < 0.72);
    }
}
