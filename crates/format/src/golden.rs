//! Holds stored types to the files in `tests/golden`, so that none changes under its format's number.

use std::path::PathBuf;

use serde::de::DeserializeOwned;

use crate::FORMAT;

const SAMPLES: u32 = 50_000;
const SAMPLE_BYTES: usize = 2_000;

/// One of this format's golden files.
pub fn path(name: &str) -> PathBuf {
    format!("{}/../../tests/golden/format-{FORMAT}/{name}", env!("CARGO_MANIFEST_DIR")).into()
}

/// Whether this is `make golden`.
pub fn is_being_written() -> bool {
    std::env::var_os("HOLDFAST_WRITE_GOLDEN").is_some()
}

/// Panics unless the golden file has this checksum.
pub fn check(name: &str, checksum: u32) {
    let text = format!("{checksum:08x}\n");
    if is_being_written() {
        std::fs::write(path(name), &text).expect("the golden file can be written");
    }
    assert!(
        std::fs::read_to_string(path(name)).is_ok_and(|golden| golden == text),
        "`{name}` is not as in format {FORMAT}. If that has been released, raise the number and bring a migration \
         (CONTRIBUTING.md). Then run `make golden`."
    );
}

/// Panics if `T` is encoded otherwise than the golden file says.
///
/// A type is known by how much it reads of many random inputs. That sees added, removed and reordered fields and variants
/// at any depth, and no names. So it misses an exchange of two fields of one type.
pub fn check_encoding<T: DeserializeOwned>(name: &str) {
    let (mut random, mut sum) = (fastrand::Rng::with_seed(0), crc32fast::Hasher::new());
    // Every type takes 0 and 1, so few other bytes lead deep into a large one, and many reach all variants of a small one.
    for (one_in, largest) in [(2, 63), (4, 15), (16, 7), (64, 3)] {
        let mut byte = || if random.u8(..one_in) == 0 { random.u8(..=largest) } else { random.u8(..3).min(1) };
        let bytes = Vec::from_iter((0..SAMPLES as usize + SAMPLE_BYTES).map(|_| byte()));
        for sample in bytes.windows(SAMPLE_BYTES) {
            sum.update(&postcard::take_from_bytes::<T>(sample).map_or(0, |(_, rest)| rest.len() as u32).to_le_bytes());
        }
    }
    check(name, sum.finalize());
}
