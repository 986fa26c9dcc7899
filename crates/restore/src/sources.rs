//! Finding or making again the files and pipes that the process had open or mapped.

use core::ffi::CStr;
use core::fmt::Write;

use holdfast_image_format::addresses::{FILE_WINDOW, SCRATCH};
use holdfast_image_format::kernel::Errno;
use holdfast_image_format::{Image, Source, SourceKind, identity, sample_identity, syscall};

use crate::failure::{OrFail, Shown, fail};
use crate::system::{self, Fd, Text};

/// A descriptor for each source that is more than a path.
pub struct Sources {
    descriptors: &'static [Option<Fd>],
}

impl Sources {
    /// Opens and checks every source, at descriptors from `floor` up.
    pub fn open(image: &Image, floor: Fd, folders: impl Iterator<Item = &'static CStr> + Clone) -> Sources {
        let descriptors = table(image.source_count() as usize);
        for (descriptor, source) in descriptors.iter_mut().zip(image.sources()) {
            let name = image.name(source);
            let opened = match source.kind {
                SourceKind::Path => continue,
                SourceKind::Input => checked(source, name),
                SourceKind::Installed => installed(source, name, folders.clone()),
                SourceKind::Nameless => nameless(image, source).map(Some),
                SourceKind::Pipe => pipe(image, source).map(Some),
            };
            let moved = opened.and_then(|opened| opened.map(|opened| system::move_above(opened, floor)).transpose());
            *descriptor = moved.or_fail(format_args!("cannot open {}", Shown(name)));
            if descriptor.is_none() {
                fail!("{} on this machine is not the file that the process was using", Shown(name));
            }
        }
        Sources { descriptors }
    }

    /// The descriptor of a source that can be mapped.
    pub fn mappable(&self, index: u64) -> Fd {
        self.descriptors[index as usize].expect("the decoder checked the kind")
    }

    /// Opens a source afresh, with an offset of its own.
    pub fn reopen(&self, image: &Image, index: u64, flags: i32) -> Result<Fd, Errno> {
        let Some(descriptor) = self.descriptors[index as usize] else {
            return system::open(image.name(image.source(index)), flags);
        };
        let mut path = Text::new();
        let _ = write!(path, "/proc/self/fd/{descriptor}");
        system::open(path.path(), flags & !libc::O_NOFOLLOW)
    }

    /// Gives files that we made their permissions, which might have kept us from opening them.
    pub fn set_modes(&self, image: &Image) {
        for (index, source) in image.sources().enumerate().filter(|(_, source)| source.kind == SourceKind::Nameless) {
            // SAFETY: touches no memory.
            let _ = unsafe { syscall!(libc::SYS_fchmod, self.mappable(index as u64), source.mode) };
        }
    }

    pub fn close(self) {
        self.descriptors.iter().flatten().copied().for_each(system::close);
    }
}

fn table(count: usize) -> &'static mut [Option<Fd>] {
    let size = (count + 1) * size_of::<Option<Fd>>();
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
    // SAFETY: the scratch window is ours and used for nothing else; each entry is written before the slice is made.
    unsafe {
        syscall!(libc::SYS_mmap, SCRATCH, size, libc::PROT_READ | libc::PROT_WRITE, flags, -1i64, 0)
            .or_fail(format_args!("cannot map working memory"));
        let entries = SCRATCH as *mut Option<Fd>;
        (0..count).for_each(|index| entries.add(index).write(None));
        core::slice::from_raw_parts_mut(entries, count)
    }
}

/// Opens `path`, and gives `None` if that is not the source.
fn checked(source: Source, path: &CStr) -> Result<Option<Fd>, Errno> {
    let descriptor = system::open(path, libc::O_RDONLY)?;
    let contents = system::view(descriptor, FILE_WINDOW)?;
    let identify = if source.kind == SourceKind::Input { sample_identity } else { identity };
    if contents.len() as u64 == source.size && identify(contents) == source.identity {
        return Ok(Some(descriptor));
    }
    system::close(descriptor);
    Ok(None)
}

/// Holdfast may be installed at another path on each machine, so its libraries are also sought beside this program.
/// A staged file is sought in `folders` first: its own path may lead to a lost machine's copy, which nobody has checked.
fn installed(
    source: Source,
    name: &CStr,
    mut folders: impl Iterator<Item = &'static CStr>,
) -> Result<Option<Fd>, Errno> {
    let found = |path: Text| checked(source, path.path()).ok()?;
    if let Some(staged) = folders.find_map(|folder| found(within(&[folder.to_bytes(), b"/"], name)?)) {
        return Ok(Some(staged));
    }
    match checked(source, name) {
        Ok(Some(descriptor)) => Ok(Some(descriptor)),
        missed => beside_us(name).and_then(found).map_or(missed, |descriptor| Ok(Some(descriptor))),
    }
}

fn beside_us(name: &CStr) -> Option<Text> {
    let mut own = [0u8; 4096];
    // SAFETY: the kernel writes at most the length given.
    let length = unsafe { syscall!(libc::SYS_readlink, c"/proc/self/exe".as_ptr(), own.as_mut_ptr(), own.len()) };
    let folder_length = own[..length.ok()? as usize].iter().rposition(|&byte| byte == b'/')?;
    within(&[&own[..folder_length], b"/../lib/"], name)
}

/// The file of the same name in another folder.
fn within(folder: &[&[u8]], name: &CStr) -> Option<Text> {
    let mut path = Text::new();
    folder.iter().for_each(|part| path.push(part));
    path.push(name.to_bytes().rsplit(|&byte| byte == b'/').next()?);
    Some(path)
}

fn nameless(image: &Image, source: Source) -> Result<Fd, Errno> {
    const NAME_MAX: usize = 249;
    let name = image.name(source).to_bytes();
    let name = name.strip_suffix(b" (deleted)").unwrap_or(name);
    let name = name.strip_prefix(b"/memfd:").unwrap_or(name);
    let mut label = Text::new();
    label.push(&name[name.len().saturating_sub(NAME_MAX)..]);
    // SAFETY: the label ends with a zero.
    let descriptor = unsafe { syscall!(libc::SYS_memfd_create, label.path().as_ptr(), 0) }? as Fd;
    fill(descriptor, image, source).map(|()| descriptor)
}

fn fill(descriptor: Fd, image: &Image, source: Source) -> Result<(), Errno> {
    // SAFETY: touches no memory.
    unsafe { syscall!(libc::SYS_ftruncate, descriptor, source.size) }?;
    for run in image.runs(source.runs) {
        system::seek(descriptor, run.position)?;
        system::write_all(descriptor, image.contents(run))?;
    }
    Ok(())
}

/// Makes the pipe and returns its reading end; writing ends are opened from that.
fn pipe(image: &Image, source: Source) -> Result<Fd, Errno> {
    let mut ends: [Fd; 2] = [0; 2];
    let packets = if source.identity == 1 { libc::O_DIRECT } else { 0 };
    // SAFETY: the kernel writes two descriptors.
    unsafe { syscall!(libc::SYS_pipe2, ends.as_mut_ptr(), libc::O_NONBLOCK | packets) }?;
    system::control(ends[1], libc::F_SETPIPE_SZ, source.size)?;
    for run in image.runs(source.runs) {
        system::write_all(ends[1], image.contents(run))?;
    }
    system::close(ends[1]);
    Ok(ends[0])
}
