//! libc's structures for users, hosts and the like, taken out of one process and laid out in another. Each is a row of words.

use serde::{Deserialize, Serialize};
use std::ffi::{CStr, CString, c_char};

/// A database of `nsswitch.conf`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each has the name that it has there")]
pub enum Database {
    Aliases,
    Group,
    Gshadow,
    Hosts,
    Netgroup,
    Networks,
    Passwd,
    Protocols,
    Rpc,
    Services,
    Shadow,
}

#[derive(Clone, Copy)]
enum Field {
    /// One integer, or two.
    Word,
    Text,
    /// The list ends with a null.
    Texts,
    /// The word before has their count.
    CountedTexts,
    /// The list ends with a null, and the upper half of the word before has the length of each.
    Addresses,
}

impl Database {
    /// No structure has more words.
    pub const WORDS_MAX: usize = 9;

    fn fields(self) -> &'static [Field] {
        use Field::*;
        match self {
            Database::Aliases => &[Text, Word, CountedTexts, Word],
            Database::Group => &[Text, Text, Word, Texts],
            Database::Gshadow => &[Text, Text, Texts, Texts],
            Database::Hosts => &[Text, Texts, Word, Addresses],
            Database::Netgroup => &[Text, Text, Text],
            Database::Networks | Database::Protocols | Database::Rpc => &[Text, Texts, Word],
            Database::Passwd => &[Text, Text, Word, Text, Text, Text],
            Database::Services => &[Text, Texts, Word, Text],
            Database::Shadow => &[Text, Text, Word, Word, Word, Word, Word, Word, Word],
        }
    }

    /// Whether its functions end with an argument for that.
    pub fn has_h_errno(self) -> bool {
        matches!(self, Database::Hosts | Database::Networks)
    }
}

/// One word of a structure, or what that points to. Each text has its null.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Value {
    /// Integers, or a null pointer.
    Word(usize),
    /// A text.
    Bytes(Vec<u8>),
    /// Texts or addresses.
    List(Vec<Vec<u8>>),
}

/// A structure, with all that it points to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry(Vec<Value>);

impl Entry {
    /// # Safety
    /// The `words` must begin with a valid structure of that database.
    pub unsafe fn read(database: Database, words: &[usize]) -> Entry {
        // SAFETY: the caller says so, and the fields describe the structure.
        let value = |(at, field): (usize, &Field)| unsafe {
            let text = |address: usize| CStr::from_ptr(address as *const c_char).to_bytes_with_nul().to_vec();
            let items = (0..).map(|index| *(words[at] as *const usize).add(index));
            let address = |start: usize| std::slice::from_raw_parts(start as *const u8, words[at - 1] >> 32).to_vec();
            match field {
                _ if words[at] == 0 => Value::Word(0),
                Field::Word => Value::Word(words[at]),
                Field::Text => Value::Bytes(text(words[at])),
                Field::Texts => Value::List(items.take_while(|it| *it != 0).map(text).collect()),
                Field::CountedTexts => Value::List(items.take(words[at - 1]).map(text).collect()),
                Field::Addresses => Value::List(items.take_while(|it| *it != 0).map(address).collect()),
            }
        };
        Entry(database.fields().iter().enumerate().map(value).collect())
    }

    /// Copies what the structure points to into the `room`, and gives its words. None if that is too small.
    pub fn lay_out(&self, mut room: &mut [u8]) -> Option<Vec<usize>> {
        let mut put = |bytes: &[u8], alignment: usize| {
            room.split_off_mut(..room.as_ptr().align_offset(alignment))?;
            let place = room.split_off_mut(..bytes.len())?;
            place.copy_from_slice(bytes);
            Some(place.as_ptr() as usize)
        };
        let word = |value: &Value| match value {
            Value::Word(word) => Some(*word),
            Value::Bytes(bytes) => put(bytes, 1),
            Value::List(items) => {
                let starts =
                    items.iter().map(|it| put(it, align_of::<libc::in6_addr>())).collect::<Option<Vec<_>>>()?;
                put(&Vec::from_iter(starts.into_iter().chain([0]).flat_map(usize::to_ne_bytes)), align_of::<usize>())
            }
        };
        self.0.iter().map(word).collect()
    }

    /// A `struct hostent` without aliases, for addresses of one family.
    pub fn host(name: &CStr, addresses: Vec<Vec<u8>>) -> Entry {
        let length = addresses.first().map_or(0, Vec::len);
        let family = if length == size_of::<libc::in_addr>() { libc::AF_INET } else { libc::AF_INET6 };
        let name = Value::Bytes(name.to_bytes_with_nul().into());
        Entry(vec![name, Value::List(Vec::new()), Value::Word(length << 32 | family as usize), Value::List(addresses)])
    }

    /// The names and the addresses of a `struct hostent`.
    pub fn as_host(&self) -> Option<(Vec<CString>, &[Vec<u8>])> {
        let [Value::Bytes(name), Value::List(aliases), _, Value::List(addresses)] = &self.0[..] else { return None };
        let names = [name].into_iter().chain(aliases).filter_map(|it| CString::from_vec_with_nul(it.clone()).ok());
        Some((names.collect(), addresses))
    }
}
