//! The disk writer, on real files.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::sync::mpsc;
use std::time::Duration;

use holdfast_net::DiskWriter;

const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn writes_take_effect_in_order_and_tickets_come_back_in_order() {
    let folder = tempfile::tempdir().unwrap();
    let (sender, synced) = mpsc::channel();
    let disk_writer = DiskWriter::new(folder.path(), move |answer| sender.send(answer).unwrap());
    disk_writer.append("job/1/journal", "dropped");
    disk_writer.write_atomically("job/1/journal", "start");
    disk_writer.append("gone", "soon");
    disk_writer.remove("gone");
    disk_writer.remove("never/there");
    let mut expected = "start".to_owned();
    for ticket in 0..200 {
        expected += &ticket.to_string();
        disk_writer.append("job/1/journal", ticket.to_string());
        disk_writer.sync(ticket);
    }
    for ticket in 0..200 {
        let answer = synced.recv_timeout(PATIENCE).unwrap();
        assert!(answer.ticket == ticket && answer.result.is_ok(), "{answer:?}");
    }
    let journal = folder.path().join("job/1/journal");
    assert_eq!(fs::read_to_string(&journal).unwrap(), expected);
    assert_eq!(journal.metadata().unwrap().permissions().mode() & 0o077, 0);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn after_a_failed_append_a_file_takes_no_more_until_it_is_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let journal = folder.path().join("journal");
    let (sender, synced) = mpsc::channel();
    let disk_writer = DiskWriter::new(folder.path(), move |answer| sender.send(answer).unwrap());
    let sync = || {
        disk_writer.sync(0);
        synced.recv_timeout(PATIENCE).unwrap().result.map_err(|error| error.kind())
    };
    symlink("/dev/full", &journal).unwrap();
    disk_writer.append("journal", "lost");
    assert_eq!(sync(), Err(ErrorKind::StorageFull));

    fs::remove_file(&journal).unwrap();
    disk_writer.append("journal", "after a gap");
    assert!(sync().is_err() && !journal.exists());

    disk_writer.write_atomically("journal", "whole");
    disk_writer.append("journal", " again");
    assert_eq!(sync(), Ok(()));
    assert_eq!(fs::read_to_string(&journal).unwrap(), "whole again");
}
