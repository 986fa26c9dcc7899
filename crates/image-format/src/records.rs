//! The records of an image. Each is a fixed number of little-endian 64-bit words.

use core::ops::Range;

/// The first word of an image; its last byte is the version of the format.
pub const MAGIC: u64 = u64::from_le_bytes(*b"HFIMAGE1");

/// A value with a fixed-size encoding.
pub trait Record: Copy {
    /// The length of the encoding in bytes.
    const SIZE: usize;
    /// Takes one value off the front of `bytes`, unless they are too few or spell none.
    fn take(bytes: &mut &[u8]) -> Option<Self>;
    /// Encodes the value into the first [`Self::SIZE`] bytes, which must exist, and returns the rest.
    fn put(self, bytes: &mut [u8]) -> &mut [u8];
}

impl Record for u64 {
    const SIZE: usize = 8;

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (word, rest) = bytes.split_first_chunk()?;
        *bytes = rest;
        Some(u64::from_le_bytes(*word))
    }

    fn put(self, bytes: &mut [u8]) -> &mut [u8] {
        let (word, rest) = bytes.split_at_mut(Self::SIZE);
        word.copy_from_slice(&self.to_le_bytes());
        rest
    }
}

macro_rules! record {
    ($(#[$doc:meta])* struct $name:ident { $($(#[$field_doc:meta])* $field:ident: $type:ty,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct $name { $($(#[$field_doc])* pub $field: $type,)* }

        impl Record for $name {
            const SIZE: usize = 0 $(+ <$type>::SIZE)*;
            fn take(bytes: &mut &[u8]) -> Option<Self> {
                Some(Self { $($field: Record::take(bytes)?,)* })
            }
            fn put(self, bytes: &mut [u8]) -> &mut [u8] {
                $(let bytes = self.$field.put(bytes);)*
                bytes
            }
        }
    };
    ($(#[$doc:meta])* enum $name:ident { $($(#[$variant_doc:meta])* $variant:ident,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub enum $name { #[default] $($(#[$variant_doc])* $variant,)* }

        impl Record for $name {
            const SIZE: usize = u64::SIZE;
            fn take(bytes: &mut &[u8]) -> Option<Self> {
                [$(Self::$variant),*].get(u64::take(bytes)? as usize).copied()
            }
            fn put(self, bytes: &mut [u8]) -> &mut [u8] {
                (self as u64).put(bytes)
            }
        }
    };
}

record! {
    /// Consecutive bytes, addresses or table entries.
    struct Span {
        /// The first.
        start: u64,
        /// How many.
        length: u64,
    }
}

impl Span {
    /// The span from `start` up to `end`.
    pub fn between(start: u64, end: u64) -> Span {
        Span { start, length: end - start }
    }

    /// One past the last; saturates, so that a span that overflows fits nowhere.
    pub fn end(self) -> u64 {
        self.start.saturating_add(self.length)
    }

    /// The span as indices.
    pub fn range(self) -> Range<usize> {
        self.start as usize..self.end() as usize
    }
}

record! {
    /// Where a thread goes on. Its other registers are on its stack.
    struct Resume {
        /// `rsp`.
        stack_pointer: u64,
        /// `rip`.
        instruction_pointer: u64,
        /// The base of `fs`.
        thread_pointer: u64,
    }
}

record! {
    /// The start of an image. Its spans are bytes of the image.
    struct Header {
        /// [`MAGIC`].
        magic: u64,
        /// The length of the image; the file that holds it may be longer.
        length: u64,
        /// Where the main thread goes on.
        resume: Resume,
        /// The table of [`Source`]s.
        sources: Span,
        /// The table of [`Descriptor`]s, by rising number.
        descriptors: Span,
        /// The table of [`Region`]s, by rising address.
        regions: Span,
        /// The table of [`Run`]s.
        runs: Span,
        /// The names of sources, each ended by a zero byte.
        names: Span,
    }
}

record! {
    /// Saved bytes of a region or a source.
    struct Run {
        /// Their address in a region, or their offset in a source.
        position: u64,
        /// Where they are in the image.
        contents: Span,
    }
}

record! {
    /// How a source is found or made again.
    enum SourceKind {
        /// By its path alone: a directory, a stateless device, a file open for writing.
        Path,
        /// By its path, size and [`sample_identity`](crate::sample_identity): a file open for reading.
        Input,
        /// By its path, size and [`identity`](crate::identity()): a mapped program, library or system file.
        Installed,
        /// From its runs: a memfd, a deleted file or anonymous shared memory.
        Nameless,
        /// From its runs: a pipe that no other process holds. Its size is its capacity, and its identity is 1 if each
        /// run is a packet.
        Pipe,
    }
}

record! {
    /// Something that descriptors or regions refer to.
    struct Source {
        /// How it is found or made again.
        kind: SourceKind,
        /// Bytes of the names, with the ending zero.
        name: Span,
        /// Its size in bytes.
        size: u64,
        /// What its kind says.
        identity: u64,
        /// Its permission bits.
        mode: u64,
        /// Entries of the table of runs.
        runs: Span,
    }
}

record! {
    /// Where a descriptor comes from.
    enum Origin {
        /// Whoever starts the restorer provides it, at this number.
        Provided,
        /// It is the restorer's standard stream number `target`.
        Stream,
        /// It shares its offset and flags with descriptor `target`, which is lower or provided.
        Duplicate,
        /// It is source `target`, opened.
        Opened,
    }
}

record! {
    /// An open file descriptor.
    struct Descriptor {
        /// Its number.
        number: u64,
        /// Where it comes from.
        origin: Origin,
        /// What its origin says.
        target: u64,
        /// Its `O_` flags, `O_CLOEXEC` among them.
        flags: u64,
        /// Its position in the file.
        offset: u64,
    }
}

record! {
    /// What a region holds where no run covers it.
    enum Backing {
        /// Zeros.
        Anonymous,
        /// Zeros, and it grows downwards.
        Stack,
        /// Its source, copied on write.
        Private,
        /// Its source, shared.
        Shared,
        /// The kernel's: the vDSO or its data. The vDSO's one run is for a machine with another kernel.
        Kernel,
    }
}

record! {
    /// One mapping of the address space.
    struct Region {
        /// Its addresses: whole pages.
        addresses: Span,
        /// Its `PROT_` flags.
        protection: u64,
        /// What it holds where no run covers it.
        backing: Backing,
        /// For private and shared backing, the index of the source.
        source: u64,
        /// For private and shared backing, the offset in the source.
        offset: u64,
        /// Entries of the table of runs, by rising address.
        runs: Span,
    }
}
