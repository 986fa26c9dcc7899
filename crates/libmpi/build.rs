//! Gives the library MPICH's soname.

fn main() {
    // The loader takes a preloaded library with this soname for the MPICH that the program was linked against.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libmpich.so.12");
    // Every machine reads the library for each job, and keeps a copy. Most of it is line tables.
    println!("cargo::rustc-cdylib-link-arg=-Wl,--compress-debug-sections=zlib");
}
