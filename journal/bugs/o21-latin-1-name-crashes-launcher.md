# O21: a name that is not UTF-8 crashed the launcher

- **Found by** independent testing of the operator's tools.
- **How it showed.** The launcher panicked if the job's directory, or the file that took stdout, had a name in Latin-1.
- **Cause.** Serde encodes a path as a string, and refuses any other.
- **Fix.** Paths in a job's description, grants and records are encoded as bytes (`sandbox/src/path_bytes.rs`). Postcard writes a string and its bytes alike, so no format has changed.
- **Test.** `tests/bugs/operations/latin-1-name-crashes-launcher.py`.
- **Cost.** None.
