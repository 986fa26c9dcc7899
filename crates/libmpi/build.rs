//! Gives the library MPICH's soname.

fn main() {
    // The loader takes a preloaded library with this soname for the MPICH that the program was linked against.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libmpich.so.12");
}
