//! Sums up the sources that say how a rank's library talks to its agent, its restorer and its launcher.

use std::path::Path;

const SOURCES: [&str; 5] = [
    "../shm/src",
    "../image-format/src",
    "../files/src/wire",
    "../protocol/src/types/backpressure.rs",
    "../protocol/src/types/envelope.rs",
];

fn add(path: &Path, sum: &mut crc32fast::Hasher) -> std::io::Result<()> {
    if path.is_dir() {
        let mut inner = Vec::from_iter(path.read_dir()?.flatten().map(|entry| entry.path()));
        inner.sort();
        return inner.iter().try_for_each(|path| add(path, sum));
    }
    if path.extension().is_some_and(|it| it == "rs") {
        let text = std::fs::read_to_string(path)?;
        text.lines().map(str::trim).filter(|line| !line.starts_with("//")).for_each(|line| sum.update(line.as_bytes()));
    }
    Ok(())
}

fn main() -> std::io::Result<()> {
    let mut sum = crc32fast::Hasher::new();
    for source in SOURCES {
        println!("cargo::rerun-if-changed={source}");
        add(Path::new(source), &mut sum)?;
    }
    let out = std::env::var_os("OUT_DIR").expect("cargo sets it");
    std::fs::write(Path::new(&out).join("rank_abi"), sum.finalize().to_string())
}
