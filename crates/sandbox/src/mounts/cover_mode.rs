//! The mode of the empty folder that covers a hidden one.

use std::ffi::CStr;

use crate::policy::OWN_PREFIX;

/// The mount option for a cover at `path`. Allocates nothing.
///
/// A user's hidden folder must not pass for empty. The launcher's records must, or `find .` and `tar c .` would fail.
pub(super) fn option(path: &CStr) -> &'static CStr {
    let name = path.to_bytes().rsplit(|byte| *byte == b'/').next().unwrap_or_default();
    if name.starts_with(OWN_PREFIX.as_bytes()) { c"mode=500" } else { c"mode=100" }
}
