# A56: `check` left copies of a read-only folder

- **Found by** independent testing of the operator's tools.
- **How it showed.** Three copies stayed beside the directory of a user other than root.
- **Cause.** Nothing can be removed from a folder of mode 0555.
- **Fix.** The copy's folders are made writable after each run.
- **Test.** `tests/bugs/operations/check-leaves-copies-with-read-only-folder.py`.
- **Cost.** One more walk of the copy.
