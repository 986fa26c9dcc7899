//! The variables that hold each well-known library to a feature level.

use std::collections::BTreeMap;
use std::ffi::OsString;

use crate::Level;

/// A process's environment.
pub type Environment = BTreeMap<OsString, OsString>;

/// What each level adds, in glibc's words and in those of old and new numpy.
const FEATURES: [(Level, &str, &str); 4] = [
    (Level::Sse4, "SSSE3 SSE4_1 SSE4_2 POPCNT", "SSSE3 SSE41 POPCNT SSE42"),
    (Level::Avx, "AVX", "AVX"),
    (Level::Avx2, "AVX2 FMA BMI1 BMI2 LZCNT MOVBE", "F16C FMA3 AVX2 X86_V3"),
    (Level::Avx512, "AVX512F AVX512CD AVX512BW AVX512DQ AVX512VL", "AVX512F AVX512CD AVX512_SKX X86_V4"),
];

/// Features that belong to no level. With RTM, even `strlen` uses an instruction that no AMD processor has.
const GLIBC_EXTRAS: &str = "RTM FMA4 AVX512ER AVX512PF Prefer_No_VZEROUPPER";
const NUMPY_EXTRAS: &str = "AVX512_KNL AVX512_KNM AVX512_CLX AVX512_CNL AVX512_ICL AVX512_SPR";
/// Older numpy warns of each name that it or the processor does not know.
const NUMPY_QUIET: &str = "ignore:During parsing environment variable";

fn text(environment: &Environment, name: &str) -> Option<String> {
    environment.get(&OsString::from(name)).map(|value| value.to_string_lossy().into_owned()).filter(|it| !it.is_empty())
}

/// How many threads the user asks of OpenBLAS. Unasked it would take one a core, which differs between machines.
pub fn blas_threads_wanted(environment: &Environment) -> u32 {
    let count = |name| text(environment, name)?.split(',').next()?.trim().parse().ok().filter(|&count| count > 0);
    ["OPENBLAS_NUM_THREADS", "GOTO_NUM_THREADS", "OMP_NUM_THREADS"].into_iter().find_map(count).unwrap_or(1)
}

/// Holds libraries to `level`, keeping whatever the user has set that does not conflict.
pub fn confine(environment: &mut Environment, level: Level, blas_threads: u32) {
    let above = || FEATURES.into_iter().filter(|&(needs, ..)| needs > level);
    let user = |name| text(environment, name);
    let glibc = above().map(|(_, names, _)| names).chain([GLIBC_EXTRAS]).flat_map(str::split_whitespace);
    let numpy: Vec<_> = above().map(|(.., names)| names).chain([NUMPY_EXTRAS]).collect();
    let appended = |name, separator, ours: &str| user(name).map_or(ours.into(), |theirs| theirs + separator + ours);
    let core = ["Prescott", "Nehalem", "Sandybridge", "Haswell", "SkylakeX"][level as usize];
    let settings = [
        ("GLIBC_TUNABLES", with_masks(&user("GLIBC_TUNABLES").unwrap_or_default(), glibc)),
        // Binding a symbol lazily saves the registers on the stack, in as much room as the first machine needed.
        ("LD_BIND_NOW", "1".into()),
        ("NPY_DISABLE_CPU_FEATURES", appended("NPY_DISABLE_CPU_FEATURES", " ", &numpy.join(" "))),
        ("PYTHONWARNINGS", appended("PYTHONWARNINGS", ",", NUMPY_QUIET)),
        ("OPENBLAS_CORETYPE", user("OPENBLAS_CORETYPE").unwrap_or(core.into())),
        ("OPENBLAS_L2_SIZE", user("OPENBLAS_L2_SIZE").unwrap_or("256".into())),
        ("OPENBLAS_NUM_THREADS", blas_threads.to_string()),
        ("OMP_NUM_THREADS", user("OMP_NUM_THREADS").unwrap_or("1".into())),
    ];
    environment.extend(settings.map(|(name, value)| (name.into(), value.into())));
    // numpy refuses to start with both lists.
    environment.remove(&OsString::from("NPY_ENABLE_CPU_FEATURES"));
}

/// Only the last `glibc.cpu.hwcaps` counts, so the user's masks and ours go into one.
fn with_masks<'a>(tunables: &str, masked: impl Iterator<Item = &'a str>) -> String {
    let version = holdfast_glibc::version();
    let hwcaps = if version < (2, 29) { "glibc.tune.hwcaps=" } else { "glibc.cpu.hwcaps=" };
    // Before 2.33, what glibc may use of the vector registers had names of its own.
    let spellings =
        |name| ["", "_Usable"][..1 + usize::from(version < (2, 33))].iter().map(move |end| format!("-{name}{end}"));
    let tunables = tunables.split(':').filter(|tunable| !tunable.is_empty());
    let theirs = tunables.clone().filter_map(|tunable| tunable.strip_prefix(hwcaps)).map(String::from);
    let masks: Vec<_> = theirs.chain(masked.flat_map(spellings)).collect();
    let others = tunables.filter(|tunable| !tunable.starts_with(hwcaps));
    others.chain([&*format!("{hwcaps}{}", masks.join(","))]).collect::<Vec<_>>().join(":")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_users_tunables_and_masks_are_kept() {
        let merged = with_masks("glibc.cpu.hwcaps=-ERMS:glibc.malloc.top_pad=1", ["RTM"].into_iter());
        assert_eq!(merged, "glibc.malloc.top_pad=1:glibc.cpu.hwcaps=-ERMS,-RTM");
    }
}
