//! `--tmp rank`: each rank's temporary folders are folders of its own at the launcher. Its sandboxes have them mounted in
//! place. For its requests the launcher does what those mounts would.

use std::ffi::{OsStr, OsString};
use std::fs::DirBuilder;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use holdfast_sandbox::{OwnFolders, TemporaryFolders, Tmp};
use rustix::fs::{AtFlags, FileType, Mode, OFlags};

use super::paths::{LINKS_MAX, Place, is_the_launchers, names_folder};
use super::system_calls::Change;
use crate::wire::{Answer, Request, Target};

/// What a call does with the last part of a path.
#[derive(Clone, Copy, PartialEq)]
enum Last {
    Followed,
    Kept,
    Made,
}

impl Last {
    fn followed_if(follow: bool) -> Last {
        if follow { Last::Followed } else { Last::Kept }
    }

    fn of_open(flags: OFlags) -> Last {
        Last::followed_if(!flags.intersects(OFlags::NOFOLLOW | OFlags::EXCL))
    }
}

#[derive(Clone, Copy)]
pub(super) struct RankFolders<'a> {
    folders: &'a TemporaryFolders,
    rank: u32,
}

impl RankFolders<'_> {
    /// None unless ranks have such folders.
    pub fn of(folders: &TemporaryFolders, rank: u32) -> Option<RankFolders<'_>> {
        (folders.declared == Some(Tmp::Rank)).then_some(RankFolders { folders, rank })
    }

    /// `request` with the launcher's paths, which go in `room`.
    pub fn translate<'r>(self, mut request: Request<'r>, room: &'r mut [Vec<u8>; 2]) -> Request<'r> {
        use Request::*;
        let paths = match &mut request {
            Open { path, flags, .. } => vec![(path, Last::of_open(OFlags::from_bits_retain(*flags)))],
            Status { path, follow }
            | SetMode { target: Target::Path { path, follow }, .. }
            | SetTimes { target: Target::Path { path, follow }, .. } => vec![(path, Last::followed_if(*follow))],
            Access { path, .. } | ResolveFolder { path } | Space { path } | Watch { path, .. } => {
                vec![(path, Last::Followed)]
            }
            ReadLink { path } | Remove { path, .. } => vec![(path, Last::Kept)],
            MakeFolder { path, .. } | Symlink { path, .. } => vec![(path, Last::Made)],
            Rename { from, to, .. } => vec![(from, Last::Kept), (to, Last::Made)],
            Link { from, to, flags } => {
                vec![(from, Last::followed_if(*flags & AtFlags::SYMLINK_FOLLOW.bits() != 0)), (to, Last::Made)]
            }
            _ => Vec::new(),
        };
        for ((path, last), room) in paths.into_iter().zip(room) {
            *room = self.locate(path, last);
            *path = room;
        }
        request
    }

    /// Likewise, for what the rank's command is about to do.
    pub fn translate_change(self, change: &mut Change) {
        match change {
            Change::Open(path, flags) => *path = self.locate(path, Last::of_open(*flags)),
            Change::Truncate(path, _) | Change::SetMode(path) => *path = self.locate(path, Last::Followed),
            Change::SetStatus(path, follows, _) => *path = self.locate(path, Last::followed_if(*follows)),
            Change::Make(path) => *path = self.locate(path, Last::Made),
            Change::Remove(path) => *path = self.locate(path, Last::Kept),
            Change::Rename(from, to, _) => (*from, *to) = (self.locate(from, Last::Kept), self.locate(to, Last::Made)),
        }
    }

    /// The `answer` to `request`, with the rank's path for the launcher's.
    pub fn translate_answer(self, request: &Request, answer: &mut Answer) {
        let (Request::Path { .. } | Request::ResolveFolder { .. }, Answer::Bytes(path)) = (request, answer) else {
            return;
        };
        let seen = self.name_of(OsStr::from_bytes(path).as_ref());
        seen.into_iter().for_each(|seen| *path = seen.into_os_string().into_vec().into());
    }

    /// What the rank calls a `place` in its folders.
    pub fn name_of(self, place: &Path) -> Option<PathBuf> {
        self.folders.roots().find_map(|root| {
            let rest = place.strip_prefix(self.folders.of_rank(root, self.rank)).ok()?;
            Some(PathBuf::from_iter(root.iter().chain(rest)))
        })
    }

    /// For the sandbox of `command`. Nothing sees it look a folder up, so it gets those that its words name now.
    pub fn for_command(self, command: &Command) -> OwnFolders {
        let variables = command.get_envs().filter_map(|(_, value)| value);
        let (temporary, folder) = (std::env::temp_dir(), command.get_current_dir().map(Path::as_os_str));
        let texts = command.get_args().chain(variables).chain(folder).chain([temporary.as_os_str()]);
        let words = texts.flat_map(|text| text.as_bytes().split(|byte| b" \t\n'\"`;:=<>|&()".contains(byte)));
        let roots = self.folders.roots().map(|root| root.as_os_str().as_bytes());
        roots.map(|root| self.locate(root, Last::Kept)).for_each(drop);
        words.map(|word| self.locate(word, Last::Followed)).for_each(drop);
        let places = self.folders.roots().map(|root| (root, self.folders.of_rank(root, self.rank))).collect();
        OwnFolders { places, made: Default::default(), lasting: self.folders.lasting.clone() }
    }

    /// Where the rank has what it calls `seen`, which has no links.
    pub fn place_of(self, seen: &Path) -> PathBuf {
        let Some(root) = self.folders.root_of(seen).filter(|root| !root.is_symlink()) else { return seen.into() };
        let mut place = self.folders.of_rank(root, self.rank);
        place.extend(seen.iter().skip(root.iter().count()));
        place
    }

    /// The launcher's path for the rank's. A link may lead into a temporary folder or out of one, so it follows them itself.
    /// A folder that this computer has there is made for the rank too, empty.
    fn locate(self, path: &[u8], last: Last) -> Vec<u8> {
        let reversed = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
        let (mut seen, mut parts, mut links) = (PathBuf::new(), reversed(OsStr::from_bytes(path).as_ref()), 0);
        while let Some(part) = parts.pop_if(|_| path.starts_with(b"/")) {
            match part.as_bytes() {
                b"." => {}
                b".." => _ = seen.pop(),
                _ => seen.push(part),
            }
            let (place, is_last) = (self.place_of(&seen), parts.is_empty());
            let is_made = is_last && last == Last::Made && self.folders.root_of(&seen) != Some(&seen);
            if place != seen && !is_made && is_folder(&seen) {
                Place::exactly(&place).and_then(|it| rustix::fs::mkdirat(&it.folder, it.name(), Mode::RWXU)).ok();
            }
            let follows = !is_last || last == Last::Followed || last == Last::Kept && names_folder(path);
            match place.read_link() {
                Ok(text) if follows && links < LINKS_MAX && !is_the_launchers(&seen) => {
                    links += 1;
                    seen.pop();
                    parts.extend(reversed(&text));
                }
                Err(_) if place.is_dir() => {}
                _ => break,
            }
        }
        let mut place = self.place_of(&seen);
        place.extend(parts.iter().rev().map(OsString::as_os_str).chain(names_folder(path).then_some("".as_ref())));
        place.into_os_string().into_vec()
    }
}

fn is_folder(path: &Path) -> bool {
    Place::look_at(path).is_ok_and(|found| found.is_some_and(|it| FileType::from_raw_mode(it.st_mode).is_dir()))
}

fn of_job(folders: &TemporaryFolders) -> impl Iterator<Item = PathBuf> {
    folders.roots().filter(|_| folders.declared == Some(Tmp::Rank)).map(|root| folders.of_job(root))
}

/// Makes the folders that hold the ranks'.
pub(super) fn prepare(folders: &TemporaryFolders) -> io::Result<()> {
    for folder in of_job(folders) {
        let made = DirBuilder::new().mode(0o700).create(&folder);
        // After a reboot another user could have taken the name.
        let is_own = rustix::fs::lstat(&folder).is_ok_and(|it| it.st_uid == rustix::process::geteuid().as_raw());
        if let Some(error) = made.err().filter(|_| !is_own) {
            return Err(io::Error::other(format!("cannot make {} for `--tmp rank`: {error}", folder.display())));
        }
    }
    Ok(())
}

/// Removes those that hold no file. The others may hold results, so it names them.
pub(super) fn conclude(folders: &TemporaryFolders) -> Vec<String> {
    let left = of_job(folders).filter(|folder| !remove_if_empty(folder) && folder.exists());
    left.map(|folder| format!("the temporary files that the ranks have left are in {}", folder.display())).collect()
}

fn remove_if_empty(path: &Path) -> bool {
    let Ok((found, place)) = Place::exactly(path).and_then(|place| Ok((place.stat()?, place))) else { return false };
    let remove = |flags| rustix::fs::unlinkat(&place.folder, place.name(), flags).is_ok();
    if !FileType::from_raw_mode(found.st_mode).is_dir() {
        // A sandbox has made it, to mount a file on.
        return found.st_mode == libc::S_IFREG && found.st_size == 0 && remove(AtFlags::empty());
    }
    std::fs::read_dir(path).into_iter().flatten().flatten().for_each(|entry| _ = remove_if_empty(&entry.path()));
    remove(AtFlags::REMOVEDIR)
}
