//! Derives the protocol's version from the sources that define it.
//!
//! Every machine folds the ledger for itself, so two builds may not meet if even a rule of placement differs. A number
//! that is raised by hand would be forgotten.

fn main() {
    let mut sources = Vec::new();
    for folder in ["src", "../protocol/src", "../wire/src"] {
        println!("cargo::rerun-if-changed={folder}");
        for file in walkdir::WalkDir::new(folder).sort_by_file_name() {
            let path = file.expect("the sources can be listed").into_path();
            if path.extension().is_some_and(|ending| ending == "rs") {
                sources.extend(std::fs::read(path).expect("the sources can be read"));
            }
        }
    }
    println!("cargo::rustc-env=PROTOCOL_VERSION={:08x}", crc32fast::hash(&sources));
}
