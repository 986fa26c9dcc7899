//! What a read proves about something that was saved.

use std::io::{self, ErrorKind};

/// Only what is [`Reading::Damaged`] may be deleted or passed over.
pub enum Reading<T> {
    /// It has been read, and its checksums hold.
    Sound(T),
    /// Its checksum does not hold, or the store has answered that there is no such thing.
    Damaged(io::Error),
    /// It could not be read, which says nothing against it.
    Unknown(io::Error),
}

impl<T> Reading<T> {
    /// Judges the outcome of a read that reports a wrong checksum as `InvalidData`.
    pub fn of(outcome: io::Result<T>) -> Reading<T> {
        use ErrorKind::{InvalidData, NotADirectory, NotFound};
        match outcome {
            Ok(value) => Reading::Sound(value),
            Err(error) if matches!(error.kind(), InvalidData | NotFound | NotADirectory) => Reading::Damaged(error),
            Err(error) => Reading::Unknown(error),
        }
    }

    /// None if it is damaged, and an error if that is unknown.
    pub fn if_sound(self) -> io::Result<Option<T>> {
        match self {
            Reading::Sound(value) => Ok(Some(value)),
            Reading::Damaged(_) => Ok(None),
            Reading::Unknown(error) => Err(error),
        }
    }
}
