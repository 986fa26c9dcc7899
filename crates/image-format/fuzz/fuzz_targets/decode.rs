//! Whatever the decoder accepts, the restorer must be able to follow without a panic and without harming itself.

#![no_main]

use holdfast_image_format::addresses::RESERVED;
use holdfast_image_format::{Backing, Header, Image, MAGIC, Origin, Record, exported_functions, identity};

fn read_elf(bytes: &[u8]) {
    identity(bytes);
    exported_functions(bytes).into_iter().flatten().for_each(drop);
}

fn follow(bytes: &[u8]) {
    let Ok(image) = Image::decode(bytes) else { return };
    for source in image.sources() {
        image.name(source);
        image.runs(source.runs).for_each(|run| assert!(run.position + image.contents(run).len() as u64 <= source.size));
    }
    for descriptor in image.descriptors().filter(|descriptor| descriptor.origin == Origin::Opened) {
        image.source(descriptor.target);
    }
    for region in image.regions() {
        assert!(region.addresses.end() <= RESERVED.start || region.addresses.start >= RESERVED.end);
        if matches!(region.backing, Backing::Private | Backing::Shared) {
            image.source(region.source);
        }
        for run in image.runs(region.runs) {
            let end = run.position + image.contents(run).len() as u64;
            assert!(region.addresses.start <= run.position && end <= region.addresses.end());
        }
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    read_elf(bytes);
    follow(bytes);
    // The same again with the first two checks already passed, so that the search spends its time on the tables.
    if let Some(header) = Header::take(&mut &*bytes) {
        let mut bytes = bytes.to_vec();
        Header { magic: MAGIC, length: bytes.len() as u64, ..header }.put(&mut bytes);
        follow(&bytes);
    }
});
