//! What a machine's processor can do.

use std::arch::x86_64::{__cpuid, __cpuid_count};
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

/// What else a program can learn from `cpuid`, and pick its code or its block sizes by, as Eigen does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Model {
    /// The family and the model, without the stepping.
    pub signature: u32,
    /// The data caches of the first three levels, in KiB.
    pub caches: [u32; 3],
}

impl Model {
    fn here(vendor: Vendor) -> Model {
        let mut caches = [0; 3];
        if vendor == Vendor::Amd {
            let (first, others) = (__cpuid(0x8000_0005), __cpuid(0x8000_0006));
            caches = [first.ecx >> 24, others.ecx >> 16, (others.edx >> 18) * 512];
        } else if __cpuid(0).eax >= 4 {
            // Odd types hold data, and type 0 ends the list.
            let listed = (0..16).map(|index| __cpuid_count(4, index)).take_while(|cache| cache.eax & 31 != 0);
            for cache in listed.filter(|cache| cache.eax & 1 == 1) {
                let factors = [cache.ebx >> 22, cache.ebx >> 12 & 0x3ff, cache.ebx & 0xfff, cache.ecx];
                let bytes: u64 = factors.iter().map(|factor| u64::from(*factor) + 1).product();
                if let Some(size) = caches.get_mut((cache.eax as usize >> 5 & 7).wrapping_sub(1)) {
                    *size = (bytes >> 10) as u32;
                }
            }
        }
        Model { signature: __cpuid(1).eax >> 4, caches }
    }
}

/// Processors that give a program the same answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kind(Vendor, Level, Model);

impl Display for Kind {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Kind(vendor, level, Model { signature, caches: [first, second, third] }) = self;
        write!(out, "{vendor} with {level} (model {signature:x}, caches of {first}, {second} and {third} KiB)")
    }
}

/// What a machine tells the pool of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Processor {
    /// Who made it.
    pub vendor: Vendor,
    /// The highest level that it has.
    pub level: Level,
    /// Its model and caches.
    pub model: Model,
    /// How many cores its ranks may run on.
    pub cores: u32,
}

impl Processor {
    /// This machine's, as this process may use it.
    pub fn here() -> Processor {
        let vendor = match &__cpuid(0).ebx.to_le_bytes() {
            b"Genu" => Vendor::Intel,
            b"Auth" => Vendor::Amd,
            _ => Vendor::Other,
        };
        let cores = rustix::thread::sched_getaffinity(None).map_or(1, |cores| cores.count());
        Processor { vendor, level: level_here(), model: Model::here(vendor), cores }
    }

    /// All but its cores.
    pub fn kind(&self) -> Kind {
        Kind(self.vendor, self.level, self.model)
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
