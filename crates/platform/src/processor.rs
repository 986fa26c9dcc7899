//! What a machine's processor can do.

use std::fmt::{self, Display};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A set of instructions. Each level has all of those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Level {
    /// x86-64.
    Sse2,
    /// x86-64-v2.
    Sse4,
    /// x86-64-v2 with AVX.
    Avx,
    /// x86-64-v3, which has fused multiply-add.
    Avx2,
    /// x86-64-v4.
    Avx512,
}

const NAMES: [(Level, &str); 5] = [
    (Level::Sse2, "sse2"),
    (Level::Sse4, "sse4"),
    (Level::Avx, "avx"),
    (Level::Avx2, "avx2"),
    (Level::Avx512, "avx512"),
];

impl Display for Level {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(NAMES[*self as usize].1)
    }
}

impl FromStr for Level {
    type Err = String;

    fn from_str(text: &str) -> Result<Level, String> {
        let found = NAMES.iter().find(|(_, name)| *name == text).map(|&(level, _)| level);
        found.ok_or_else(|| format!("use one of {}", NAMES.map(|(_, name)| name).join(", ")))
    }
}

/// Who made a processor. Some libraries pick code by it, and the approximate reciprocals differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Vendor {
    Intel,
    Amd,
    Other,
}

impl Display for Vendor {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(["Intel", "AMD", "another vendor's"][*self as usize])
    }
}

/// What a machine tells the pool of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Processor {
    /// Who made it.
    pub vendor: Vendor,
    /// The highest level that it has.
    pub level: Level,
    /// How many cores its ranks may run on.
    pub cores: u32,
}

impl Processor {
    /// This machine's, as this process may use it.
    pub fn here() -> Processor {
        let vendor = match &std::arch::x86_64::__cpuid(0).ebx.to_le_bytes() {
            b"Genu" => Vendor::Intel,
            b"Auth" => Vendor::Amd,
            _ => Vendor::Other,
        };
        let cores = rustix::thread::sched_getaffinity(None).map_or(1, |cores| cores.count());
        Processor { vendor, level: level_here(), cores }
    }
}

fn level_here() -> Level {
    macro_rules! has {
        ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
    }
    let steps = [
        has!("sse3", "ssse3", "sse4.1", "sse4.2", "popcnt", "cmpxchg16b"),
        has!("avx"),
        has!("avx2", "fma", "bmi1", "bmi2", "f16c", "lzcnt", "movbe"),
        has!("avx512f", "avx512cd", "avx512bw", "avx512dq", "avx512vl"),
    ];
    NAMES[steps.into_iter().take_while(|&has| has).count()].0
}
