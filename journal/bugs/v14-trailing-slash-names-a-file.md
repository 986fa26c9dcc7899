# V14: a missing name with a slash at its end was taken for a file

- **Found by** independent testing of the clients.
- **How it showed.** With no such folder, `rename("restart", "archive/")` made a file `archive`.
- **Cause.** The slash was heeded only if the name existed.
- **Fix.** `open`, `rename`, `link` and `symlink` fail as Linux's do.
- **Test.** `tests/bugs/process/trailing-slash-names-a-file.py`.
- **Cost.** None.
