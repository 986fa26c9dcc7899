# V61 and V63: other processes counted one link too many

- **Found by** the [file oracle](../file-oracle.md).
- **How it showed.** On a named pool, a rank had a file open, and a rename onto its name failed or did nothing. Commands, children and other programs then found two links, for which `gzip` skips a file.
- **Cause.** Before a call that may take an open file's name, the launcher links the file among its records, for `attach`. It kept that link whatever the call did.
- **Fix.** It removes the link if each handle still has its name (`files/src/service/nameless.rs`).
- **Test.** `tests/bugs/process/failed-rename-leaves-a-link.py`.
- **Cost.** None.
- **Left (V63).** If the file does lose its name, other processes count the launcher's link until the ranks close it (`removed-name-still-counts-as-link.py`). Without the link, the next launcher would have to search for another name.
