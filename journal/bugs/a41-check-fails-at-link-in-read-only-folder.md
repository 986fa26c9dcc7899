# A41: `check` failed at a link in a read-only folder

- **Found by** independent testing of the fixes.
- **How it showed.** Code 1 for a sound program.
- **Cause.** The link could not be [turned to the copy](a6-check-overwrites-real-restart.md).
- **Fix.** The copy's folder is writable for that moment.
- **Test.** `tests/bugs/operations/check-fails-at-link-in-read-only-folder.py`.
- **Cost.** None.
