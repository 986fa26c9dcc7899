//! What a restart could not show of the old job's stdout, as when its terminal has closed. The new job's records take it over.

use std::io;
use std::path::{Path, PathBuf};

use holdfast_launcher::Sink;

use super::{Cursor, Reader, Spool};
use crate::job_folder::Syncing;

/// The spool that is shown before the one at `path`.
pub(super) fn earlier_of(path: &Path) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push("-earlier");
    name.into()
}

/// Spools, each with how much of it has been shown. They stay readable when the old job's records are retired.
#[derive(Default)]
pub struct Unshown(Vec<(Reader, u64)>);

impl Unshown {
    pub fn of(spool: &Path) -> io::Result<Unshown> {
        let open = |path: PathBuf| {
            Ok((Reader::open(&path)?, Cursor::open(&path.with_extension("shown"), Syncing::Never)?.0.shown))
        };
        [earlier_of(spool), spool.into()]
            .into_iter()
            .filter(|it| it.exists())
            .map(open)
            .collect::<Result<_, _>>()
            .map(Unshown)
    }

    pub fn put_before(self, spool: &Path, syncing: Syncing) -> io::Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let (mut earlier, _) = Spool::open(&earlier_of(spool), None, Syncing::Never, Default::default())?;
        for (mut reader, mut shown) in self.0 {
            while let Some(mut chunk) = reader.next_chunk()? {
                shown -= chunk.bytes.drain(..chunk.bytes.len().min(shown as usize)).len() as u64;
                (!chunk.bytes.is_empty()).then(|| earlier.publish(&[chunk], &mut Err)).transpose()?;
            }
        }
        if syncing == Syncing::Never { Ok(()) } else { earlier.sync() }
    }
}
