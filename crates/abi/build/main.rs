//! Generates the layer's tables from `constants.txt`, and its entry points from MPICH's `mpi.h`.
//!
//! That header lists every call that `libmpich.so.12` exports, so a call that the library gains needs no change here.

mod calls;
mod constants;

use std::path::Path;
use std::process::{Command, Stdio};

fn main() {
    let header = Command::new("mpicc.mpich")
        .args(["-E", "-P", "-include", "mpi.h", "-x", "c", "/dev/null"])
        .stderr(Stdio::inherit())
        .output()
        .expect("mpicc.mpich runs; `make packages` installs it");
    assert!(header.status.success(), "mpi.h cannot be read");
    let out = std::env::var("OUT_DIR").expect("cargo sets it");
    let write = |name, text: String| std::fs::write(Path::new(&out).join(name), text).expect("OUT_DIR is writable");
    write("calls.rs", calls::generate(&String::from_utf8_lossy(&header.stdout)));
    write("constants.rs", constants::generate(include_str!("../constants.txt")));
    println!("cargo::rerun-if-changed=build");
    // Every machine reads the library for each job, and keeps a copy. Most of it is line tables.
    println!("cargo::rustc-cdylib-link-arg=-Wl,--compress-debug-sections=zlib");
}
