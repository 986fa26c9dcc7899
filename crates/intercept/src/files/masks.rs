//! The program's `umask`. The launcher makes files under its own, which holds for the program too until that sets another.

use holdfast_files::wire::{Request, Target};
use rustix::io::Result;

use super::Files;
use super::names::NameOperation;

impl Files {
    pub(super) fn set_mask(&mut self, mask: u32) -> Result<usize> {
        let (old, launchers) = self.masks.unwrap_or_else(|| {
            let text = self.request_bytes(&Request::Mask).unwrap_or_default();
            let launchers = u32::from_str_radix(&String::from_utf8_lossy(&text), 8).unwrap_or(0o022);
            (launchers, launchers)
        });
        self.masks = Some((mask & 0o777, launchers));
        // For its children.
        rustix::process::umask(rustix::fs::Mode::from_bits_truncate(mask & 0o777));
        Ok(old as usize)
    }

    /// A shell command that runs `command` under the program's mask.
    pub(super) fn under_mask(&self, command: &[u8]) -> Vec<u8> {
        let own = self.masks.filter(|(own, launchers)| own != launchers);
        [own.map_or(String::new(), |(own, _)| format!("umask {own:03o}; ")).as_bytes(), command].concat()
    }

    /// As [`Self::on_launchers_name`], under the program's mask.
    pub(super) fn masked(&mut self, given: &[u8], path: &[u8], mut operation: NameOperation) -> Result<usize> {
        let mode = match &mut operation {
            NameOperation::Open { flags, mode }
                if *flags & libc::O_CREAT != 0 || *flags & libc::O_TMPFILE == libc::O_TMPFILE =>
            {
                Some(mode)
            }
            NameOperation::MakeFolder(mode) => Some(mode),
            _ => None,
        };
        let wider = mode.zip(self.masks).and_then(|(mode, (own, launchers))| {
            *mode &= 0o7777 & !own;
            (*mode & launchers != 0).then_some(*mode)
        });
        let wider = wider.filter(|_| self.client.request(&Request::Access { path, mode: 0 }).is_err());
        let result = self.on_launchers_name(given, path, operation)?;
        if let Some(mode) = wider {
            // A folder inherits that bit.
            let mode = mode | self.client.status_at(path, true).map_or(0, |made| made.mode & libc::S_ISGID);
            self.client.request(&Request::SetMode { target: Target::Path { path, follow: true }, mode }).ok();
        }
        Ok(result)
    }
}
