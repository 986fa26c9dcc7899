//! For `#[serde(with)]`: encodes paths as their bytes, since serde refuses one that is not UTF-8. Postcard gives any other
//! path the same encoding either way.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A path, or something that has paths in it.
pub trait HasPaths: Clone {
    /// The same with bytes for those.
    type Bytes: Serialize + DeserializeOwned;
    /// For encoding.
    fn into_bytes(self) -> Self::Bytes;
    /// For decoding.
    fn from_bytes(bytes: Self::Bytes) -> Self;
}

/// Called by serde.
pub fn serialize<S: Serializer>(value: &impl HasPaths, serializer: S) -> Result<S::Ok, S::Error> {
    value.clone().into_bytes().serialize(serializer)
}

/// Called by serde.
pub fn deserialize<'de, T: HasPaths, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    T::Bytes::deserialize(deserializer).map(T::from_bytes)
}

impl HasPaths for PathBuf {
    type Bytes = Vec<u8>;

    fn into_bytes(self) -> Vec<u8> {
        self.into_os_string().into_vec()
    }

    fn from_bytes(bytes: Vec<u8>) -> PathBuf {
        OsString::from_vec(bytes).into()
    }
}

impl<T: Clone + Serialize + DeserializeOwned> HasPaths for (PathBuf, T) {
    type Bytes = (Vec<u8>, T);

    fn into_bytes(self) -> Self::Bytes {
        (self.0.into_bytes(), self.1)
    }

    fn from_bytes((path, rest): Self::Bytes) -> Self {
        (PathBuf::from_bytes(path), rest)
    }
}

impl<T: HasPaths> HasPaths for Option<T> {
    type Bytes = Option<T::Bytes>;

    fn into_bytes(self) -> Self::Bytes {
        self.map(T::into_bytes)
    }

    fn from_bytes(bytes: Self::Bytes) -> Self {
        bytes.map(T::from_bytes)
    }
}

impl<T: HasPaths> HasPaths for Vec<T> {
    type Bytes = Vec<T::Bytes>;

    fn into_bytes(self) -> Self::Bytes {
        self.into_iter().map(T::into_bytes).collect()
    }

    fn from_bytes(bytes: Self::Bytes) -> Self {
        bytes.into_iter().map(T::from_bytes).collect()
    }
}

impl HasPaths for BTreeSet<PathBuf> {
    type Bytes = Vec<Vec<u8>>;

    fn into_bytes(self) -> Self::Bytes {
        Vec::from_iter(self).into_bytes()
    }

    fn from_bytes(bytes: Self::Bytes) -> Self {
        bytes.into_iter().map(PathBuf::from_bytes).collect()
    }
}

impl<T: HasPaths> HasPaths for BTreeMap<PathBuf, T> {
    type Bytes = Vec<(Vec<u8>, T::Bytes)>;

    fn into_bytes(self) -> Self::Bytes {
        self.into_iter().map(|(path, value)| (path.into_bytes(), value.into_bytes())).collect()
    }

    fn from_bytes(bytes: Self::Bytes) -> Self {
        bytes.into_iter().map(|(path, value)| (PathBuf::from_bytes(path), T::from_bytes(value))).collect()
    }
}
