# V80: a child could not append to its rank's renamed log

- **Found by** independent testing of the fix of [V40](v40-child-cannot-read-appended-file.md), which had caused it.
- **How it showed.** A rank opened a log with `a+` and renamed it. Its child's append stopped the job.
- **Cause.** The file was sought under its old name, so the child got a copy.
- **Fix.** The rank follows the renaming first.
- **Test.** `tests/bugs/process/child-cannot-read-appended-file.py`.
- **Cost.** One more wait for each such file at a child's start.
