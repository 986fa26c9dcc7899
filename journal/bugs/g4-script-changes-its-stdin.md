# G4: a script changes a read-only file that is its stdin

- **Found by** independent testing of the guards.
- **How it shows.** `chmod 666 /dev/stdin` succeeds, and then so does a write.
- **Cause,** inferred. The script gets the launcher's own descriptor, which belongs to the writable mount outside the sandbox. Landlock does not govern modes or times.
- **Open.** Nothing has been tried.
- **Test.** `tests/bugs/security/script-changes-mode-of-its-input.py` is expected to fail.
