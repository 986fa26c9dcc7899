//! Links the restorer without a C library, at an address that no image uses.

#[expect(dead_code, reason = "only the restorer's own address is needed")]
#[path = "../image-format/src/addresses.rs"]
mod addresses;

fn main() {
    let base = format!("-Wl,--image-base={:#x}", addresses::RESTORER);
    for argument in ["-nostartfiles", "-static", "-no-pie", &base] {
        println!("cargo::rustc-link-arg-bins={argument}");
    }
    println!("cargo::rerun-if-changed=../image-format/src/addresses.rs");
}
