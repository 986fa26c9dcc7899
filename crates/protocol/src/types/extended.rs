//! A stored number that has grown into more, while what earlier formats wrote keeps its bytes.

use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// No such number has this value, so it announces the longer form.
const HAS_MORE: u64 = u64::MAX;

pub(crate) enum Extended<T> {
    Number(u64),
    More(T),
}

impl<T: Serialize> Serialize for Extended<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Extended::Number(number) => (number,).serialize(serializer),
            Extended::More(more) => (HAS_MORE, more).serialize(serializer),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Extended<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Encoded(PhantomData))
    }
}

struct Encoded<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Encoded<T> {
    type Value = Extended<T>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a number, or what has taken its place")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Extended<T>, A::Error> {
        match parts.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))? {
            HAS_MORE => parts.next_element()?.map(Extended::More).ok_or_else(|| Error::invalid_length(1, &self)),
            number => Ok(Extended::Number(number)),
        }
    }
}
