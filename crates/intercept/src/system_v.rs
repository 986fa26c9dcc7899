//! System V calls. The launcher judges which object each may use, and a signal must not make one fail that never blocks but for
//! the supervisor.

use holdfast_files::wire::objects::Act;
use libc::{c_int, c_void, key_t};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::time::Duration;

use crate::from_program;
use crate::kernel::{interpose, last_error};
use crate::objects::{self, Family};

#[derive(Clone, Copy)]
enum Kind {
    Memory,
    Queue,
    Semaphores,
}

/// The sandbox stops a job for objects that it has not made, so one that is there at all is not an earlier job's.
const IS_THERE: Option<Duration> = Some(Duration::ZERO);

impl Kind {
    /// The key and the id of each on this machine. Asking for one that is not the job's could stop the job.
    fn list(self) -> Vec<(key_t, c_int)> {
        let path = ["/proc/sysvipc/shm", "/proc/sysvipc/msg", "/proc/sysvipc/sem"][self as usize];
        let (mut text, mut piece) = (Vec::new(), vec![0; 4096]);
        let file = holdfast_rank::open(path, OFlags::CLOEXEC, Mode::empty());
        while let Ok(Ok(length @ 1..)) = file.as_ref().map(|file| rustix::io::read(file, &mut piece[..])) {
            text.extend(&piece[..length]);
        }
        let parse = |line: &str| {
            let mut numbers = line.split_whitespace().map(|it| it.parse().ok());
            numbers.next()?.zip(numbers.next()?)
        };
        String::from_utf8_lossy(&text).lines().filter_map(parse).collect()
    }

    fn before(self, which: String, act: Act, is_there: bool) {
        let what = ["shared memory", "queue", "semaphore set"][self as usize];
        objects::before(Family::SystemV, format!("the System V {what} {which}"), act, IS_THERE.filter(|_| is_there));
    }

    fn before_key(self, key: key_t, act: Act, is_there: bool) {
        if key != libc::IPC_PRIVATE {
            self.before(format!("with the key {key:#x}"), act, is_there);
        }
    }

    /// Programs pass ids to each other too, so an object counts under both of its names.
    fn get(self, key: key_t, flags: c_int, real: impl Fn() -> c_int) -> c_int {
        if !from_program() {
            return retried(real);
        }
        let is_there = key != libc::IPC_PRIVATE && self.list().iter().any(|it| it.0 == key);
        self.before_key(key, if flags & libc::IPC_CREAT != 0 { Act::Write } else { Act::Read }, is_there);
        let id = retried(real);
        if id >= 0 && !is_there {
            self.before(id.to_string(), Act::Write, false);
        }
        id
    }

    fn before_id(self, id: c_int, act: Act) {
        if from_program() {
            let key = self.list().into_iter().find(|it| it.1 == id).map(|it| it.0);
            key.inspect(|key| self.before_key(*key, act, true));
            self.before(id.to_string(), act, key.is_some());
        }
    }

    fn before_operation(self, id: c_int) {
        if objects::is_first_operation(self as usize, id) {
            self.before_id(id, Act::Write);
        }
    }

    fn control(self, id: c_int, command: c_int, real: impl Fn() -> c_int) -> c_int {
        match (self, command) {
            (_, libc::IPC_RMID) => self.before_id(id, Act::Remove),
            (Kind::Semaphores, libc::GETPID..=libc::SETALL) => self.before_operation(id),
            _ => {}
        }
        retried(real)
    }
}

fn retried<T: PartialEq + From<i8>>(real: impl Fn() -> T) -> T {
    loop {
        let result = real();
        if result != T::from(-1) || last_error() != Errno::INTR {
            return result;
        }
    }
}

interpose! {
    fn shmget(key: key_t, size: usize, flags: c_int) -> c_int = |real| Kind::Memory.get(key, flags, || real(key, size, flags));
    fn msgget(key: key_t, flags: c_int) -> c_int = |real| Kind::Queue.get(key, flags, || real(key, flags));
    fn semget(key: key_t, count: c_int, flags: c_int) -> c_int = |real| Kind::Semaphores.get(key, flags, || real(key, count, flags));

    fn shmctl(id: c_int, command: c_int, status: *mut c_void) -> c_int =
        |real| Kind::Memory.control(id, command, || real(id, command, status));
    fn msgctl(id: c_int, command: c_int, status: *mut c_void) -> c_int =
        |real| Kind::Queue.control(id, command, || real(id, command, status));
    fn semctl(id: c_int, index: c_int, command: c_int, value: usize) -> c_int =
        |real| Kind::Semaphores.control(id, command, || real(id, index, command, value));

    fn shmat(id: c_int, address: *const c_void, flags: c_int) -> isize = |real| {
        Kind::Memory.before_id(id, if flags & libc::SHM_RDONLY != 0 { Act::Read } else { Act::Write });
        retried(|| real(id, address, flags))
    };
    fn msgsnd(id: c_int, message: usize, size: usize, flags: c_int) -> c_int = |real| {
        Kind::Queue.before_operation(id);
        real(id, message, size, flags)
    };
    fn msgrcv(id: c_int, message: usize, size: usize, kind: isize, flags: c_int) -> isize = |real| {
        Kind::Queue.before_operation(id);
        real(id, message, size, kind, flags)
    };
    fn semop(id: c_int, operations: usize, count: usize) -> c_int = |real| {
        Kind::Semaphores.before_operation(id);
        real(id, operations, count)
    };
    fn semtimedop(id: c_int, operations: usize, count: usize, limit: usize) -> c_int = |real| {
        Kind::Semaphores.before_operation(id);
        real(id, operations, count, limit)
    };
}
