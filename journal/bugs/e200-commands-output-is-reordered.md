# E200: a command's output through two descriptors was reordered

- **Found by** independent testing of the fix of [E44](e44-command-lacks-ranks-descriptors.md).
- **How it showed.** Under `prog 3>&1 | cat`, `system("echo a; echo b >&3; echo c")` printed `b a c`.
- **Cause.** Descriptor 3 was written at once, while stdout was held until the command ended.
- **Fix.** The command has [the pipe itself](../real-descriptors.md) under both numbers.
- **Test.** `tests/bugs/process/commands-output-is-reordered.py`.
