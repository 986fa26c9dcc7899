# J7: a replaced token file loses its cover

- **Found by** an independent review of the guards.
- **How it shows.** The token file is replaced while a job runs. That job's children can read the secret.
- **Cause,** by reading. `sandbox/src/mounts.rs` covers only the file, and not its folder.
- **Test.** `tests/bugs/guards/replaced-token-is-readable.py` is expected to fail.

**Open.**
