//! A wrapper script runs at the launcher, where the job's files are, and so exactly once. When it starts the MPI
//! program, that process is only a *stand-in*: it says how it was started, and the rank starts the program so.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::io::Read;

use super::FileId;
use super::command_setup::Limit;

/// The variable that names the abstract socket on which the launcher waits for a script's stand-in.
pub const SOCKET_VARIABLE: &str = "HOLDFAST_SCRIPT_SOCKET";

/// The one that has the limits which the script has changed, as numbers with spaces between them.
pub const LIMITS_VARIABLE: &str = "HOLDFAST_LIMITS";

/// The value of [`LIMITS_VARIABLE`] for these.
pub fn text_of_limits(limits: impl IntoIterator<Item = Limit>) -> String {
    Vec::from_iter(limits.into_iter().map(|(resource, [soft, hard])| format!("{resource} {soft} {hard}"))).join(" ")
}

/// The reverse.
pub fn limits_in(text: &str) -> Vec<Limit> {
    let numbers = Vec::from_iter(text.split(' ').map_while(|word| word.parse::<u64>().ok()));
    numbers.as_chunks().0.iter().map(|&[resource, soft, hard]| (resource as u32, [soft, hard])).collect()
}

/// The signals by which a script ends its program, and a shutdown ends both.
pub const TERMINATING: [i32; 4] = [libc::SIGHUP, libc::SIGINT, libc::SIGTERM, libc::SIGKILL];

/// What a rank asks of its script. All but the first are passed on to the stand-in.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Cue {
    Start,
    /// The next bytes of an [`Origin::Pipe`].
    Read {
        descriptor: i32,
        /// So many has the program asked for.
        wanted: u32,
    },
    Write {
        descriptor: i32,
        bytes: ByteBuf,
    },
    /// The program has ended, and the script is to go on.
    Exit {
        code: i32,
    },
    /// Moves the position of an [`Origin::SharedFile`], and gives the new one in eight bytes.
    /// An [`Origin::Pipe`] can only go back within its last read. It gives a byte that is 1 if no process has its other end.
    Seek {
        descriptor: i32,
        offset: i64,
        is_relative: bool,
    },
    /// What [`crate::preview`] gives of a pipe.
    Preview {
        descriptor: i32,
    },
    /// The launcher's own, for a command. The stand-in sends it the descriptor.
    Share {
        descriptor: i32,
    },
}

/// The stand-in's answer to a read or a write.
pub type Transfer = Result<ByteBuf, i32>;

/// How far a cue took the script, and what it printed meanwhile.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Progress {
    pub reached: Reached,
    pub stdout: ByteBuf,
    pub stderr: ByteBuf,
}

/// Where a script stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Reached {
    Program(Box<Invocation>, Setting),
    Transferred(Transfer),
    /// The code is as a shell would give it.
    End {
        code: i32,
    },
}

/// How the script started the program.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invocation {
    /// Its absolute path.
    pub executable: ByteBuf,
    /// With its name first.
    pub arguments: Vec<ByteBuf>,
    /// Each as `NAME=value`.
    pub environment: Vec<ByteBuf>,
    /// The folder of Holdfast's libraries that the environment names, which may be another on the rank's machine.
    pub libraries: ByteBuf,
    /// None if unlimited.
    pub stack_limit: Option<u64>,
}

/// What the program finds around it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setting {
    /// Its working directory.
    pub folder: ByteBuf,
    /// By rising number.
    pub descriptors: Vec<(i32, Origin)>,
    /// The script waits for [`Cue::Exit`].
    pub awaited: bool,
    /// The program is its last command, so nothing is lost with it.
    pub is_last: bool,
    /// It was not seen to be the MPI program until it called `MPI_Init`.
    pub late: bool,
    /// What it had read by then of each pipe, by the descriptor.
    pub read_ahead: Vec<(i32, ByteBuf)>,
    /// The rank has read the program through the launcher, so a replay gets the same. Set on the rank's machine.
    pub is_kept: bool,
    /// Its `umask` and the launcher's, if they differ.
    pub masks: Option<(u32, u32)>,
}

/// Among the flags of an [`Origin`]'s file, if the script has taken a `flock` on that.
pub const HAS_SHARED_LOCK: u32 = 1 << 28;
/// Likewise.
pub const HAS_EXCLUSIVE_LOCK: u32 = 1 << 29;

/// What one of the program's descriptors is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Origin {
    /// The rank's own stdin, stdout or stderr.
    Standard(i32),
    Null,
    File {
        path: ByteBuf,
        flags: u32,
        position: u64,
    },
    /// Anything else, which the stand-in reads and writes for the rank.
    Pipe {
        flags: u32,
    },
    /// A duplicate of this lower descriptor.
    Duplicate(i32),
    /// A file that other processes of the script may write meanwhile, at the same position.
    SharedFile {
        path: ByteBuf,
        flags: u32,
        position: u64,
        is_at_end: bool,
    },
    /// An input without a name, such as a long here-document.
    Copy {
        contents: ByteBuf,
        position: u64,
    },
}

/// The first thing that a stand-in says.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Greeting {
    pub invocation: Invocation,
    pub folder: ByteBuf,
    pub descriptors: Vec<Inherited>,
    pub limits: Vec<Limit>,
    pub late: bool,
    pub read_ahead: Vec<(i32, ByteBuf)>,
}

/// A descriptor as the stand-in found it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Inherited {
    pub number: i32,
    pub id: FileId,
    /// The lowest of its duplicates, which may be itself.
    pub first: i32,
    pub size: u64,
    pub position: u64,
    pub origin: Origin,
}

/// Reads one frame from a socket.
pub fn receive<T: serde::de::DeserializeOwned>(mut socket: impl Read) -> std::io::Result<T> {
    let mut header = [0; super::HEADER];
    socket.read_exact(&mut header)?;
    // What is no frame may claim gigabytes, so the body grows only as it comes.
    let (length, mut body) = (u32::from_le_bytes(header), Vec::new());
    if socket.take(length.into()).read_to_end(&mut body)? < length as usize {
        return Err(std::io::ErrorKind::UnexpectedEof.into());
    }
    postcard::from_bytes(&body).map_err(|_| std::io::ErrorKind::InvalidData.into())
}
