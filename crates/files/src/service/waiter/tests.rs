//! Who may follow a command in place of its launcher.

use super::*;

#[test]
fn a_later_launcher_follows_the_supervisor_and_no_stranger_that_has_its_name() {
    use rustix::event::{PollFd, PollFlags, poll};
    let records = tempfile::tempdir().unwrap();
    let Ok(id) = Record::create(records.path()) else { return };
    let record = Record::at(records.path(), id);
    let (door, file) = (record.listen().unwrap(), record.open().unwrap());
    for is_supervisor in [true, false] {
        let mut call = [0; 4];
        std::thread::scope(|scope| {
            scope.spawn(|| {
                retry_on_intr(|| poll(&mut [PollFd::new(&door, PollFlags::IN)], None)).unwrap();
                let heir = if is_supervisor { accept_heir(&door, &file) } else { net::accept(&door).ok() };
                net::send(heir.unwrap(), b"call", SendFlags::NOSIGNAL).unwrap();
            });
            record.adopt(|socket| _ = rustix::io::read(socket, &mut call)).unwrap();
        });
        assert_eq!(&call == b"call", is_supervisor);
    }
}

#[test]
fn another_user_who_has_got_a_launchers_process_id_is_no_heir() {
    let records = tempfile::tempdir().unwrap();
    let Ok(id) = Record::create(records.path()) else { return };
    let record = Record::at(records.path(), id);
    let (door, file, own) = (record.listen().unwrap(), record.open().unwrap(), process::geteuid());
    for user in [own.as_raw()].into_iter().chain(own.is_root().then_some(65534)) {
        let (mut command, address) = (Command::new("/bin/true"), record.address().unwrap());
        // SAFETY: the closure only makes system calls.
        unsafe { command.uid(user).pre_exec(move || Ok(net::connect(socket(SocketFlags::empty())?, &address)?)) };
        // A container may have no other user.
        let Ok(mut child) = command.spawn() else { continue };
        file.write_all_at(&child.id().to_ne_bytes(), HEIR_AT).unwrap();
        assert_eq!(accept_heir(&door, &file).is_some(), user == own.as_raw());
        child.wait().unwrap();
    }
}
