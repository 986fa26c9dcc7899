# V61 and V63: other processes counted one link too many

- **Found by** the [file oracle](../file-oracle.md).
- **How it showed.** On a named pool, a rank had a file open, and a rename onto its name failed or did nothing. Commands, children and other programs then found two links, for which `gzip` skips a file.
- **Cause.** Before a call that may take an open file's name, the launcher links the file among its records, for `attach`. It kept that link whatever the call did.
- **Fix.** It removes the link if each handle still has its name (`files/src/service/nameless.rs`).
- **Test.** `tests/bugs/process/failed-rename-leaves-a-link.py`.
- **Cost.** None.

## V63: the file does lose its name

- **Fix.** A file that keeps another name gets no link. The next launcher gets it [from the keeper](v64-removed-file-is-split.md), or seeks its inode and time of birth in the job's directory.
- **Test.** `tests/bugs/process/removed-name-still-counts-as-link.py`.
- **Cost.** If the keeper is lost too, and the other name lies outside that directory, `attach` refuses as in [L656](l656-attach-misses-unlinked-file.md).
- **The last name.** A file that a lease shows to be open elsewhere gets no link either, and the keeper has it until the others have let go (`last-name-still-counts-as-link.py`).
  Until then its bytes do not outlive a power cut, and `attach` refuses after one. The same holds for a file with another name where there are no times of birth.
