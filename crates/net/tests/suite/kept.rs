//! Parcels that are kept in memory.

use std::fs::File;
use std::os::unix::fs::FileExt;

use holdfast_net::{Origin, Place, PullError};
use holdfast_protocol::types::priority::Priority;

use super::machine::Machine;
use super::{noise, wait_until};

const MB: usize = 1 << 20;

#[test]
fn a_kept_parcel_is_served_to_any_place_until_it_is_released() {
    let (owner, keeper, other) = (Machine::new(), Machine::new(), Machine::new());
    // The later ones get the memory of the earlier ones.
    for length in [11 * MB + 5, 0, 1, 3 * MB, 8 * MB, 9 * MB + 17] {
        let (name, bytes) = (&length.to_string(), noise(length as u64, length));
        owner.publish(name, &bytes);
        keeper.pull(name, owner.origin(), Place::Kept).unwrap();
        owner.pull(name, Origin::Local, Place::Kept).unwrap();
        owner.blob_store.withdraw(name);
        assert!(owner.pull(name, Origin::Local, Place::Memory).unwrap() == bytes);
        other.pull(name, keeper.origin(), Place::Disk).unwrap();
        assert!(other.pull(name, Origin::Local, Place::Memory).unwrap() == bytes);
        assert!(keeper.blob_store.keeps(name) && keeper.files() == 0);
        keeper.blob_store.release(name);
        assert_eq!(other.pull(name, keeper.origin(), Place::Memory), Err(PullError::Missing));
    }
}

#[test]
fn a_parcel_in_memory_is_served_before_its_copy_on_disk_and_each_outlasts_the_other() {
    let (keeper, other, bytes) = (Machine::new(), Machine::new(), noise(1, 3 * MB));
    keeper.store("image", &bytes);
    keeper.pull("image", Origin::Local, Place::Kept).unwrap();
    File::options().write(true).open(keeper.path("image")).unwrap().write_all_at(b"rot", 500_000).unwrap();
    assert!(other.pull("image", keeper.origin(), Place::Memory).unwrap() == bytes);
    keeper.blob_store.remove("image");
    keeper.pull("image", Origin::Local, Place::Disk).unwrap();
    keeper.blob_store.release("image");
    assert!(other.pull("image", keeper.origin(), Place::Memory).unwrap() == bytes);
}

#[test]
fn a_transfer_outlasts_the_release_of_its_parcel_whose_memory_is_not_used_again_meanwhile() {
    let (owner, keeper, other) = (Machine::new(), Machine::new(), Machine::new());
    let ((proxy, origin), bytes) = (keeper.behind_proxy(), noise(1, 32 * MB));
    owner.publish("old", &bytes);
    owner.publish("new", &noise(2, 32 * MB));
    keeper.pull("old", owner.origin(), Place::Kept).unwrap();
    proxy.faults().hold_at = Some(MB);
    other.blob_store.pull("old", origin, Place::Disk, Priority::Move);
    wait_until(|| proxy.faults().forwarded >= MB);
    keeper.blob_store.release("old");
    keeper.pull("new", owner.origin(), Place::Kept).unwrap();
    proxy.faults().hold_at = None;
    other.next().result.unwrap();
    assert!(other.pull("old", Origin::Local, Place::Memory).unwrap() == bytes);
}
