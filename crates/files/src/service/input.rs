//! The job's standard input, of which rank 0 gets each byte once, whichever launcher reads it.
//!
//! A later launcher opens the first one's file again, or else must be given the same input from its start. Either way it
//! skips what has been read, and checks that. It does so only when the rank asks, since most programs never do.

mod requests;

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{self, FileType, Mode, OFlags};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{self, PipeFlags, SpliceFlags};
use serde::{Deserialize, Serialize};

use super::disk;
use super::identity::Identity;
use super::paths::Paths;
use crate::preview::{READ_TWICE, rest_of_pipe};
use crate::taken_input;
use crate::wire::command_input::Taken;
use crate::wire::{Answer, Reply};

const OWN: &str = "/proc/self/fd/0";
const CHUNK: usize = 1 << 20;
/// Each start of a child or command copies the rest of a file, whether or not it reads that.
const BYTES_MAX: usize = 16 << 20;
const PEEKED_MAX: usize = 1 << 12;
/// What a read fails with if this launcher does not have the input.
const LACKING: Errno = Errno::NOTRECOVERABLE;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
enum Origin {
    /// Such as `/dev/null`.
    #[default]
    Nothing,
    Terminal,
    Pipe,
    File(OsString),
}

/// What the input is, and how much of it the rank has been given.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Position {
    origin: Origin,
    /// Where the rank began in a file, of which the shell or a script may have read some.
    start: u64,
    length: u64,
    checksum: u32,
    /// While it has been given nothing, the count and checksum of the bytes that were seen to come first. Any input would do otherwise.
    first: (u16, u32),
    /// Of a file, as it was last seen.
    file: Option<Identity>,
    /// There was no more.
    is_at_end: bool,
    /// The user vouches for this launcher's input, even if it has nothing.
    #[serde(skip)]
    may_be_empty: bool,
}

enum Source {
    Own,
    /// Likewise, after these bytes of it.
    Begun(Vec<u8>),
    /// Likewise, but the rank has been given these, which are still in the pipe.
    Peeked(Vec<u8>),
    File(File),
    Exhausted,
    Lacking,
    /// An earlier launcher's, with the file that is at its path now.
    Earlier(Position, Option<File>),
}

pub(super) struct Input {
    pub position: Position,
    source: Arc<Mutex<Source>>,
    /// The position is in this launcher's own input, and no read is under way.
    can_observe: bool,
    /// A command has waited in vain for the end of a pipe.
    has_waited: Arc<AtomicBool>,
}

fn own_origin() -> Origin {
    match fs::fstat(io::stdin()).map(|it| FileType::from_raw_mode(it.st_mode)) {
        Ok(FileType::RegularFile) => Origin::File(std::fs::read_link(OWN).unwrap_or_default().into()),
        Ok(FileType::Fifo | FileType::Socket) => Origin::Pipe,
        _ if io::stdin().is_terminal() => Origin::Terminal,
        // Such as `/dev/zero`.
        Ok(FileType::CharacterDevice) if std::fs::read_link(OWN).is_ok_and(|it| it != *"/dev/null") => Origin::Pipe,
        _ => Origin::Nothing,
    }
}

fn poll_own() -> PollFlags {
    let input = io::stdin();
    let mut polled = [PollFd::new(&input, PollFlags::IN)];
    poll(&mut polled, Some(&Timespec::default())).map_or(PollFlags::empty(), |_| polled[0].revents())
}

/// The next bytes of this launcher's own input, if they can be had without taking them or waiting.
fn peek_own(limit: usize) -> rustix::io::Result<Vec<u8>> {
    let mut bytes = vec![0; limit];
    let length = match fs::tell(io::stdin()) {
        Ok(at) => rustix::io::pread(io::stdin(), &mut bytes, at)?,
        Err(_) if let Ok((length, _)) = recv(io::stdin(), &mut bytes, RecvFlags::PEEK | RecvFlags::DONTWAIT) => length,
        Err(_) => {
            let (reader, writer) = pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
            pipe::tee(io::stdin(), &writer, limit, SpliceFlags::NONBLOCK)?;
            rustix::io::read(reader, &mut bytes)?
        }
    };
    bytes.truncate(length);
    Ok(bytes)
}

/// What follows its position, unless that is too much.
fn rest_of(file: BorrowedFd) -> Option<Vec<u8>> {
    let at = fs::tell(file).ok()?;
    let length =
        Some((fs::fstat(file).ok()?.st_size as u64).saturating_sub(at)).filter(|it| *it <= BYTES_MAX as u64)?;
    disk::read(&file.try_clone_to_owned().ok()?.into(), at, length).ok()
}

impl super::FileService {
    /// Has [`Self::restore`] take even an empty input for a pipe that had given nothing yet.
    pub fn vouch_for_input(&mut self) {
        self.input.position.may_be_empty = true;
    }

    /// Whether a commit is due even without a request, so that a later launcher can check its standard input.
    pub fn has_input_begun(&mut self) -> bool {
        self.input.has_just_begun()
    }
}

impl Input {
    pub fn new() -> Input {
        let position = Position { origin: own_origin(), ..Position::default() };
        let mut input = Input {
            position,
            source: Arc::new(Mutex::new(Source::Own)),
            can_observe: true,
            has_waited: Arc::default(),
        };
        input.observe();
        input
    }

    /// Goes on from an earlier launcher's `position`. That may be forged, so it opens only what the job could.
    pub fn restore(&mut self, mut position: Position, paths: &mut Paths) {
        position.is_at_end |= position.origin == Origin::Nothing;
        position.may_be_empty = self.position.may_be_empty;
        let file = match &position.origin {
            Origin::Terminal if self.position.origin != Origin::Nothing => return,
            Origin::File(path) => paths.open(path.as_bytes(), OFlags::RDONLY | OFlags::NONBLOCK, Mode::empty()).ok(),
            _ => None,
        };
        paths.refusal = None;
        let source = Source::Earlier(position.clone(), file.map(|it| it.0.into()).filter(|it| position.is_in(it)));
        *self =
            Input { position, source: Arc::new(Mutex::new(source)), can_observe: false, has_waited: Arc::default() };
    }

    /// Notes how far a script has read, and whether there is more.
    pub fn observe(&mut self) {
        let position = &mut self.position;
        if self.can_observe && position.length == 0 && matches!(position.origin, Origin::File(_) | Origin::Pipe) {
            let bytes = peek_own(PEEKED_MAX).unwrap_or_default();
            position.first = (bytes.len() as u16, crc32fast::hash(&bytes));
        }
        match position.origin {
            _ if !self.can_observe => {}
            Origin::File(_) => {
                let Ok((at, status)) = fs::tell(io::stdin()).and_then(|at| Ok((at, fs::fstat(io::stdin())?))) else {
                    return;
                };
                position.file = std::fs::metadata(OWN).ok().map(|file| Identity::of(&file));
                (position.start, position.is_at_end) =
                    (at.saturating_sub(position.length), at >= status.st_size as u64);
            }
            Origin::Pipe => position.is_at_end |= poll_own() == PollFlags::HUP,
            _ => {}
        }
    }

    /// Whether a pipe that has always been empty has got bytes since the last look.
    pub fn has_just_begun(&mut self) -> bool {
        let is_unseen =
            |it: &Position| it.origin == Origin::Pipe && (it.length, it.first.0, it.is_at_end) == (0, 0, false);
        let has_news = is_unseen(&self.position) && !poll_own().is_empty();
        has_news.then(|| self.observe());
        has_news && !is_unseen(&self.position)
    }

    /// Looks whether a read would wait, and leaves what is there.
    pub fn poll(&self) -> Reply {
        // The rank asks only when it has used all that it has been given.
        self.leave(0).ok();
        let is_ready = match self.source.try_lock().as_deref() {
            Ok(Source::Own) => !poll_own().is_empty(),
            // Whether a pipe has more shows only once the old bytes are skipped, which may itself wait.
            Ok(Source::Earlier(Position { origin: Origin::Pipe, is_at_end: false, .. }, _)) => {
                let source = self.source.clone();
                std::thread::spawn(move || source.lock().expect("a panic aborts").resume());
                false
            }
            Ok(Source::Earlier(position, _)) => position.origin != Origin::Terminal,
            source => source.is_ok(),
        };
        if is_ready { Ok(Answer::Done) } else { Err(Errno::AGAIN.raw_os_error()) }
    }

    /// The errand that reads the next chunk. Input is read only on demand, so a job that never reads it leaves it to the
    /// script around the launcher. If the rank has a script of its own, it says how many bytes are `wanted`.
    pub fn begin_read(&mut self, wanted: Option<usize>) -> impl FnOnce() -> io::Result<Answer> + use<> {
        self.can_observe = false;
        let source = self.source.clone();
        move || source.lock().expect("a panic aborts").read(wanted).map(|bytes| Answer::Bytes(bytes.into()))
    }

    /// The errand that gives all that is left, and leaves it.
    pub fn begin_preview(&self) -> impl FnOnce() -> io::Result<Answer> + use<> {
        let (source, is_free) = (self.source.clone(), self.source.try_lock().is_ok());
        move || {
            let rest = is_free.then(|| source.lock().expect("a panic aborts").preview()).flatten();
            Ok(Answer::Bytes(rest.ok_or(Errno::AGAIN)?.into()))
        }
    }

    /// Likewise for a command. The error is what it means if that reads.
    pub fn begin_copy(&self) -> impl FnOnce() -> Result<Vec<u8>, Taken> + use<> {
        let (source, has_waited, position) = (self.source.clone(), self.has_waited.clone(), self.position.clone());
        move || {
            let (is_pipe, polled) = (own_origin() == Origin::Pipe, poll_own());
            let is_open =
                is_pipe && !polled.contains(PollFlags::HUP) && position.origin == Origin::Pipe && !position.is_at_end;
            let has_had_bytes =
                position.length > 0 || position.first.0 > 0 || is_pipe && polled.contains(PollFlags::IN);
            let is_futile =
                position.origin == Origin::Terminal || is_open && (!has_had_bytes || has_waited.swap(true, Relaxed));
            let rest = source.try_lock().ok().filter(|_| !is_futile).and_then(|mut source| source.preview());
            rest.ok_or(if has_had_bytes && position.origin != Origin::Terminal {
                Taken::Withheld
            } else {
                Taken::TooEarly
            })
        }
    }

    /// Counts what [`Self::begin_read`] has read. The error is for the user, and the rank must then get no `reply`.
    pub fn end_read(&mut self, reply: &Reply) -> Result<(), String> {
        let position = &mut self.position;
        match reply {
            Ok(Answer::Bytes(bytes)) => {
                let mut hasher = crc32fast::Hasher::new_with_initial(position.checksum);
                hasher.update(bytes);
                (position.length, position.checksum) = (position.length + bytes.len() as u64, hasher.finalize());
                (position.first, position.is_at_end) = ((0, 0), bytes.is_empty());
            }
            Err(error) if *error == LACKING.raw_os_error() => {
                let what = match &position.origin {
                    Origin::Terminal => "a terminal, and this launcher has none; give it the rest".into(),
                    Origin::File(path) => format!("{}; give this launcher that input, from its start", path.display()),
                    _ => "a pipe; give this launcher the same input, from its start but for what a script has read"
                        .into(),
                };
                return Err(format!(
                    "rank 0 reads on after {} bytes of its standard input, which was {what}",
                    position.length
                ));
            }
            Err(error) if *error == READ_TWICE.raw_os_error() => {
                return Err("rank 0 and another process have read the same bytes of the job's standard input; give that to one of them alone".into());
            }
            _ => {}
        }
        self.can_observe = matches!(self.source.try_lock().as_deref(), Ok(Source::Own | Source::Peeked(_)))
            && position.origin == own_origin();
        Ok(())
    }
}

impl Source {
    fn resume(&mut self) {
        if let Source::Earlier(position, file) = self {
            let can_repeat = || !matches!(own_origin(), Origin::Nothing | Origin::Terminal) && position.skip(Own);
            *self = match file.take().filter(|file| position.skip(file)) {
                Some(file) => Source::File(file),
                None if position.is_at_end => Source::Exhausted,
                None if can_repeat() => position.check_first(),
                None => Source::Lacking,
            };
        }
    }

    fn preview(&mut self) -> Option<Vec<u8>> {
        let is_open_pipe = || own_origin() == Origin::Pipe && !poll_own().contains(PollFlags::HUP);
        // Skipping the old bytes could wait for ever.
        if matches!(self, Source::Earlier(position, None) if !position.is_at_end && is_open_pipe()) {
            return None;
        }
        self.resume();
        let input = io::stdin();
        let bytes = match self {
            Source::Own => Vec::new(),
            Source::Peeked(given) => return rest_of_pipe(input.as_fd())?.strip_prefix(&given[..]).map(Vec::from),
            Source::Begun(first) => first.clone(),
            Source::File(file) => return rest_of(file.as_fd()),
            Source::Exhausted => return Some(Vec::new()),
            Source::Lacking | Source::Earlier(..) => return None,
        };
        let rest = match own_origin() {
            Origin::Nothing | Origin::Terminal => Vec::new(),
            Origin::File(_) => rest_of(input.as_fd())?,
            Origin::Pipe => rest_of_pipe(input.as_fd())?,
        };
        Some([bytes, rest].concat())
    }

    fn read(&mut self, wanted: Option<usize>) -> io::Result<Vec<u8>> {
        self.resume();
        if let Source::Peeked(_) = self {
            self.leave(0)?;
        }
        if let (Source::Own, Some(wanted)) = (&self, wanted) {
            return self.read_beside_script(wanted);
        }
        let mut bytes = vec![0; CHUNK];
        let length = match self {
            Source::Own => Own.read(&mut bytes)?,
            Source::Begun(first) => {
                bytes = first.drain(..first.len().min(CHUNK)).collect();
                first.is_empty().then(|| *self = Source::Own);
                bytes.len()
            }
            Source::File(file) => file.read(&mut bytes)?,
            Source::Lacking => return Err(LACKING.into()),
            _ => 0,
        };
        bytes.truncate(length);
        Ok(bytes)
    }
}

/// This launcher's standard input, without a buffer.
struct Own;

impl Read for Own {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match taken_input::read(into, own_origin() == Origin::Pipe) {
            // `nohup` leaves one that is not open for reading.
            Err(Errno::BADF) => Ok(0),
            read => Ok(read?),
        }
    }
}

impl Position {
    /// Whether `file` is the earlier launcher's, or a copy that has kept its time.
    fn is_in(&self, file: &File) -> bool {
        let found = file.metadata().ok().filter(|it| it.is_file()).map(|it| Identity::of(&it));
        self.file.zip(found).is_some_and(|(old, new)| old.is_same(&new) != Some(false) || old.looks_like(&new))
    }

    /// For when this launcher's own input has been read up to here.
    fn check_first(&self) -> Source {
        // Of a pipe that was still empty, nothing is known. An empty input is more likely none at all, as under `ssh`.
        let is_unknown = (self.length, self.first.0) == (0, 0) && !self.may_be_empty;
        let mut bytes = vec![0; self.first.0.max(is_unknown.into()).into()];
        match Own.read_exact(&mut bytes) {
            Ok(()) if bytes.is_empty() || is_unknown || crc32fast::hash(&bytes) == self.first.1 => {
                bytes.extend(taken_input::read_inherited(usize::MAX));
                if bytes.is_empty() { Source::Own } else { Source::Begun(bytes) }
            }
            _ => Source::Lacking,
        }
    }

    /// Reads `input` up to here. False unless it has the bytes that the rank has been given.
    fn skip(&self, mut input: impl Read) -> bool {
        let (mut hasher, mut bytes) = (crc32fast::Hasher::new(), vec![0; CHUNK]);
        let is_whole = io::copy(&mut input.by_ref().take(self.start), &mut io::sink()).is_ok_and(|it| it == self.start)
            && (0..self.length).step_by(CHUNK).all(|at| {
                let piece = &mut bytes[..(self.length - at).min(CHUNK as u64) as usize];
                input.read_exact(piece).map(|()| hasher.update(piece)).is_ok()
            });
        is_whole && hasher.finalize() == self.checksum
    }
}
