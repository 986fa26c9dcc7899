# E30 and E33: a child drained the input of a shell loop

- **Found by** independent testing of the fix of [E6](e6-child-reads-empty-stdin.md). Neither was released.
- **How it showed.** `while read` skipped its later lines with code 0, around the launcher (E30) or in a script (E33).
- **Cause.** A pipe was read ahead whenever a child started.
- **Fix.** Its bytes stay in it.
- **Test.** `tests/bugs/process/child-drains-shells-input.py`.
- **Cost.** A child can read a pipe of 1 MiB, where reading ahead served 16.
