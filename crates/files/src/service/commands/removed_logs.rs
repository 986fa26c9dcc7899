//! A rank writes a command's output only when that has ended. If the command has removed the file by then, as `gzip` does,
//! nothing would keep those bytes. So the job prints them too.

use std::fs::File;
use std::os::unix::fs::MetadataExt;

use super::Commands;
use crate::service::background::Place;
use crate::service::open_files::OpenFiles;
use crate::wire::Answer;

/// The files that a command's stdout and stderr lead to, if they have names as it starts.
pub(in crate::service) struct Logs([Option<(File, String)>; 2]);

fn has_name(file: &File) -> bool {
    file.metadata().is_ok_and(|it| it.nlink() > 0)
}

impl Logs {
    pub fn at(places: &[Place; 2], files: &OpenFiles) -> Logs {
        Logs(places.each_ref().map(|place| {
            let Place::File { key, .. } = place else { return None };
            Some((files.duplicate(*key).ok().filter(has_name)?, files.handles.get(key)?.name.clone()))
        }))
    }

    pub fn print_if_removed(self, answer: &Answer, commands: &Commands) {
        let Answer::Ran { stdout, stderr, .. } = answer else { return };
        for (log, bytes) in self.0.into_iter().zip([stdout, stderr]) {
            if let Some((_, name)) = log.filter(|(file, _)| !bytes.is_empty() && !has_name(file)) {
                let heading = format!(
                    "holdfast: a command has removed {name} before its output was there, so any copy lacks this:\n"
                );
                commands
                    .background()
                    .get_or_insert_default()
                    .push(Place::Stream(1), [heading.as_bytes(), bytes].concat());
            }
        }
    }
}
