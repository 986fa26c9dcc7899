//! The standard input of a command, which is its rank's. The command gets a copy, and the rank then passes over what that has read.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// What the rank has yet to read.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum CommandInput {
    /// It is at its end, or the command gets the descriptor itself.
    #[default]
    Nothing,
    /// All of it.
    Bytes(ByteBuf),
    /// These bytes, which it has read ahead, and then the launcher's standard input.
    Standard(ByteBuf),
    /// A pipe that is too long, or has not ended.
    Unknown,
    /// One that has not ended, and is empty.
    Idle,
}

/// What the command has read of that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Taken {
    /// So many.
    Bytes(u64),
    /// It has found the end, where nothing had come yet.
    TooEarly,
    /// It has found the end, since the input could not be copied.
    Withheld,
}
