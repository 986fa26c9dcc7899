//! Generates the layer's tables from `constants.txt`, and its entry points from MPICH's `mpi.h`.
//!
//! That header and `newer.h` list the calls of `libmpich.so.12`.

mod calls;
mod constants;
mod fortran;

use std::path::Path;
use std::process::{Command, Stdio};

fn main() {
    let header = Command::new("mpicc.mpich")
        .args(["-E", "-P", "build/newer.h"])
        .stderr(Stdio::inherit())
        .output()
        .expect("mpicc.mpich runs; `make packages` installs it");
    assert!(header.status.success(), "mpi.h cannot be read");
    let out = std::env::var("OUT_DIR").expect("cargo sets it");
    let write = |name, text: String| std::fs::write(Path::new(&out).join(name), text).expect("OUT_DIR is writable");
    let header = String::from_utf8_lossy(&header.stdout);
    let calls = calls::parse(&header);
    write(
        "calls.rs",
        calls.iter().map(calls::Call::entry_point).chain(calls.iter().flat_map(fortran::entry_point)).collect(),
    );
    write("constants.rs", constants::generate(include_str!("../constants.txt")));
    println!("cargo::rerun-if-changed=build");
}
