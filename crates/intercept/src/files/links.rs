//! Links outside the job's files that are known to lead to them.

use super::Files;
use super::names::{Name, NameOperation};
use super::places::{self, Places};
use crate::identity;

/// What follows `/proc/self/LINK` in `path`, by whichever name that has the process.
fn after_own<'a>(link: &[u8], path: &'a [u8]) -> Option<&'a [u8]> {
    let inside = path.strip_prefix(b"/proc/")?;
    let (process, rest) = inside.split_at(inside.iter().position(|&byte| byte == b'/')?);
    (places::is_within(rest, link) && identity::is_own_process(process)).then(|| &rest[link.len()..])
}

impl<'a> Name<'a> {
    /// The same file's name without `/proc/self/root` or `/proc/self/cwd`.
    pub fn past_own_links(self) -> Name<'a> {
        if let Some(rest) = after_own(b"/root", self.text) {
            return Name { text: if rest.is_empty() { b"/" } else { rest }, ..self }.past_own_links();
        }
        let Some(rest) = after_own(b"/cwd", self.text) else { return self };
        let text = rest.iter().position(|&byte| byte != b'/').map_or(&b"."[..], |start| &rest[start..]);
        Name { folder: libc::AT_FDCWD, text, ..self }
    }
}

impl NameOperation<'_> {
    /// Whether it acts on what a link at the path's end leads to.
    pub(super) fn follows_link(&self) -> bool {
        use NameOperation::*;
        match *self {
            Open { flags, .. } => flags & libc::O_NOFOLLOW == 0,
            Status { follow, .. } | Access { follow, .. } | SetTimes { follow, .. } => follow,
            Space(_) | Enter | Resize(_) | SetMode(_) => true,
            _ => false,
        }
    }
}

impl Files {
    /// Whether the call acts on such a link itself, which is its machine's.
    pub(super) fn acts_on_link(&self, name: Name, operation: &NameOperation) -> bool {
        let is_own = |link: &[u8]| after_own(link, name.text).is_some_and(<[u8]>::is_empty);
        let is_launchs = self.launch_link.as_ref().is_some_and(|it| it.link.launched_in == name.text);
        !operation.follows_link() && (is_own(b"/cwd") || is_own(b"/root") || is_launchs)
    }

    /// The job's own name for `path`, if that would pass for an installed file only because it leads through the launch's link.
    pub(super) fn past_launch_link(&self, path: Vec<u8>) -> Vec<u8> {
        self.launch_link.as_ref().and_then(|it| it.follow(&path, &self.places)).unwrap_or(path)
    }
}

/// What a link of this machine's says.
pub(super) fn read_link(path: &[u8]) -> Option<Vec<u8>> {
    holdfast_rank::marked::readlink(path).ok().map(std::ffi::CString::into_bytes)
}

/// The job's own name for a path in an installed folder, and the links on the way, if those lead into the job's directory.
/// Machines have such links alike, as they have the files around them. One at the path's end counts if the call `follows` it.
pub(super) fn into_directory(
    path: &[u8],
    follows: bool,
    places: &Places,
    read_link: impl Fn(&[u8]) -> Option<Vec<u8>>,
) -> Option<(Vec<u8>, Vec<Vec<u8>>)> {
    /// As many as Linux follows.
    const LINKS_MAX: usize = 40;
    if !places.is_installed_by_folder(path) {
        return None;
    }
    let (mut walked, mut rest, mut links) = (Vec::new(), path.to_vec(), Vec::new());
    while let Some(tail) = rest.strip_prefix(b"/").filter(|_| links.len() <= LINKS_MAX) {
        let (part, after) = rest.split_at(1 + tail.iter().position(|&byte| byte == b'/').unwrap_or(tail.len()));
        let next = places::tidy(&[&walked, part].concat());
        let whole = [&next, after].concat();
        // The launcher follows the links from here on, and this machine may not have the directory.
        if places::is_within(&next, &places.launched_in) && places.is_in_directory(&whole) {
            return Some((whole, links));
        } else if places.of(&next) == places::Place::Machine {
            return None;
        }
        (walked, rest) = match (follows || !after.is_empty()).then(|| read_link(&next)).flatten() {
            Some(text) => {
                links.push(next);
                (if text.starts_with(b"/") { Vec::new() } else { walked }, [b"/", &text[..], after].concat())
            }
            None => (next, after.to_vec()),
        };
    }
    None
}

/// The name by which the launcher's shell has entered the job's directory, if that leads through a link.
pub(super) struct LaunchLink {
    /// The places as they would be if that name were the directory's own.
    link: Places,
    directory: Vec<u8>,
}

impl LaunchLink {
    pub fn of_job() -> Option<Self> {
        let variable = |name| std::env::var_os(name).unwrap_or_default().into_encoded_bytes();
        Self::new(&variable("HOLDFAST_LINK"), variable("HOLDFAST_LINKED_DIR"), &variable("HOLDFAST_LOCAL_PATHS"))
    }

    fn new(link: &[u8], directory: Vec<u8>, declared_local: &[u8]) -> Option<Self> {
        (!link.is_empty() && !directory.is_empty()).then(|| Self { link: Places::new(link, declared_local), directory })
    }

    fn follow(&self, path: &[u8], places: &Places) -> Option<Vec<u8>> {
        let link = &self.link.launched_in;
        let is_mistaken =
            places::is_within(path, link) && places.of(path) != places::Place::Job && self.link.is_in_directory(path);
        let followed = is_mistaken.then(|| [&self.directory, &path[link.len()..]].concat())?;
        (places.of(&followed) == places::Place::Job).then_some(followed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_followed_through_the_processs_own_links() {
        for (text, plain) in [
            ("/proc/self/cwd//log", "log"),
            ("/proc/thread-self/cwd", "."),
            ("/proc/self/root/proc/self/cwd/a/", "a/"),
            ("/proc/self/root/tmp", "/tmp"),
            ("/proc/self/cwdx", "/proc/self/cwdx"),
            ("/proc/0/cwd/log", "/proc/0/cwd/log"),
        ] {
            let name = Name { folder: libc::AT_FDCWD, text: text.as_bytes(), argument: 0 };
            assert_eq!(name.past_own_links().text, plain.as_bytes(), "{text}");
        }
    }

    #[test]
    fn an_installed_link_is_followed_only_into_the_jobs_directory() {
        let places = Places::new(b"/data/a", b"/opt/local");
        let links = [
            ("/opt/run", "/data/a"),
            ("/opt/local", "/data/a"),
            ("/opt/all", "../data"),
            ("/etc/state", "/opt/run/state"),
            ("/opt/loop", "loop"),
        ];
        let read_link = |path: &[u8]| links.iter().find(|it| it.0.as_bytes() == path).map(|it| it.1.into());
        for (path, follows, followed) in [
            ("/opt/run/state", false, Some("/data/a/state")),
            ("/opt//all/./a/sub/", true, Some("/data/a/sub/")),
            ("/etc/state", true, Some("/data/a/state")),
            ("/etc/state", false, None),
            ("/opt/all/b/state", true, None),
            ("/opt/local/wind", true, None),
            ("/opt/run/venv/lib/python3.11/os.py", true, None),
            ("/opt/loop/x", true, None),
        ] {
            let found = into_directory(path.as_bytes(), follows, &places, read_link);
            assert_eq!(found.map(|it| it.0), followed.map(Vec::from), "{path}");
        }
    }

    #[test]
    fn only_the_jobs_files_are_followed_through_the_launchs_link() {
        let local = b"/opt/run/forcing";
        let (places, link) = (Places::new(b"/data/a", local), LaunchLink::new(b"/opt/run", b"/data/a".into(), local));
        let follow = |path: &str| link.as_ref()?.follow(path.as_bytes(), &places);
        assert_eq!(follow("/opt/run/state"), Some(b"/data/a/state".into()));
        for path in ["/opt/run2/x", "/opt/run/../lib", "/opt/run/forcing/wind", "/opt/run/venv/lib/python3.11/os.py"] {
            assert_eq!(follow(path), None, "{path}");
        }
    }
}
