//! System V calls that never block, but for the supervisor that judges them. A signal must not make them fail.

use libc::{c_int, c_void, key_t};
use rustix::io::Errno;

use crate::kernel::{interpose, last_error};

fn retried<T: PartialEq + From<i8>>(real: impl Fn() -> T) -> T {
    loop {
        let result = real();
        if result != T::from(-1) || last_error() != Errno::INTR {
            return result;
        }
    }
}

interpose! {
    fn shmget(key: key_t, size: usize, flags: c_int) -> c_int = |real| retried(|| real(key, size, flags));
    fn shmat(id: c_int, address: *const c_void, flags: c_int) -> isize = |real| retried(|| real(id, address, flags));
    fn shmctl(id: c_int, command: c_int, status: *mut c_void) -> c_int = |real| retried(|| real(id, command, status));
    fn msgget(key: key_t, flags: c_int) -> c_int = |real| retried(|| real(key, flags));
    fn msgctl(id: c_int, command: c_int, status: *mut c_void) -> c_int = |real| retried(|| real(id, command, status));
    fn semget(key: key_t, count: c_int, flags: c_int) -> c_int = |real| retried(|| real(key, count, flags));
    fn semctl(id: c_int, index: c_int, command: c_int, value: usize) -> c_int =
        |real| retried(|| real(id, index, command, value));
}
