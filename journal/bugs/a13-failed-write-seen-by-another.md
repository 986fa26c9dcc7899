# A13: a command's failed write could pass as synced

- **Found by** a review of the design.
- **How it showed.** On a thin disk that had run full, the job ended with 0 without the command's bytes.
- **Cause.** Each `syncfs` had a new descriptor, which hears of no error that anybody has been told of.
- **Fix.** The launcher opens the file systems in use before a command starts, and syncs through those descriptors.
- **Test.** `tests/bugs/power/failed-write-seen-by-another.py`.
- **Cost.** Those file systems are busy while a command runs.
- **Left.** Children's writes, and a mount below a writable folder that the running command is the first to use.
