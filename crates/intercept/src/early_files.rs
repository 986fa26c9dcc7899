//! Files that Python uses before it has joined the job. Those that `files::early` does not serve are the machine's own, so the
//! user is told of a write, and a replay must have read the same.

use std::ffi::{CStr, c_char, c_int};
use std::hash::{DefaultHasher, Hasher};
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use crate::kernel::interpose;
use crate::{Kind, files, python};

/// The name of the first file that Python opened for writing before it attached.
static WRITTEN_EARLY: OnceLock<String> = OnceLock::new();

static HAS_OPENED: AtomicBool = AtomicBool::new(false);
/// The sum of the hashes of what it has opened in the job's directory.
static READ_EARLY: AtomicU64 = AtomicU64::new(0);
/// Of a longer file, the hash has the start and the time of modification.
const HASHED_MAX: usize = 16 << 20;

/// Whether this is a Python that has run before it joined. Its replay may leave out a write whose file is there by then, so the
/// same outcomes are recorded with and without one.
pub(crate) fn has_opened() -> bool {
    HAS_OPENED.load(Relaxed)
}

/// Stops the job if the rank's first process had found other files.
pub(crate) fn check_reads(rank: u32) {
    let read = READ_EARLY.load(Relaxed).to_le_bytes();
    if has_opened() && holdfast_rank::outcome(Kind::MachineFile as u8, || read) != read {
        let problem = format!(
            "rank {rank} cannot replay: files that it reads before it joins the job have changed. Import mpi4py in the \
             script that Python is started with, or start it with `python -m mpi4py`"
        );
        holdfast_rank::abort(1, &problem);
    }
}

fn note_read(path: &[u8], descriptor: c_int) -> rustix::io::Result<()> {
    let folder = std::env::var_os("HOLDFAST_DIR").filter(|folder| folder.len() > 1);
    let is_jobs = !path.starts_with(b"/") || folder.is_some_and(|it| path.starts_with(&[it.as_bytes(), b"/"].concat()));
    // Python reads a module's source or its bytecode, whichever is there.
    if !is_jobs || path.ends_with(b".py") || path.ends_with(b".pyc") {
        return Ok(());
    }
    let (file, mut hasher) = (files::borrowed(descriptor)?, DefaultHasher::new());
    let status = rustix::fs::fstat(file)?;
    let mut bytes = vec![0; HASHED_MAX.min(status.st_size as usize)];
    rustix::io::pread(file, &mut bytes[..], 0)?;
    hasher.write(&bytes);
    hasher.write_i64(if bytes.len() == HASHED_MAX { status.st_mtime } else { 0 });
    READ_EARLY.fetch_add(hasher.finish(), Relaxed);
    Ok(())
}

/// Tells the user, now that the process has attached, if it has written a file already.
pub(crate) fn report() {
    let name = has_opened().then(|| files::first_name(WRITTEN_EARLY.get().map_or("", String::as_str)));
    if let Some(name) = name.filter(|name| !name.is_empty()) {
        files::report(|| {
            format!(
                "wrote {name} before it joined the job, so on its own machine and unprotected. Import mpi4py in the \
                 script that Python is started with, or start it with `python -m mpi4py`"
            )
        });
    }
}

interpose! {
    fn open64(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int = |real| {
        let is_early = python::is_found() && !holdfast_rank::under_agent();
        if is_early && flags & libc::O_ACCMODE != libc::O_RDONLY && !path.is_null() {
            let name = CStr::from_ptr(path).to_string_lossy();
            if !name.starts_with("/dev/") && !name.contains("__pycache__") {
                WRITTEN_EARLY.get_or_init(|| name.rsplit('/').next().unwrap_or_default().to_owned());
            }
        }
        let descriptor = real(path, flags, mode);
        if is_early && descriptor >= 0 && flags & libc::O_ACCMODE != libc::O_WRONLY {
            HAS_OPENED.store(true, Relaxed);
            files::installed::note_early(CStr::from_ptr(path).to_bytes());
            note_read(CStr::from_ptr(path).to_bytes(), descriptor).ok();
        }
        descriptor
    };
}
