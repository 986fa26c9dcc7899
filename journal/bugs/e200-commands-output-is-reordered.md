# E200: a command's output through two descriptors is reordered

- **Found by** independent testing of the fix of [E44](e44-command-lacks-ranks-descriptors.md).
- **How it shows.** Under `prog 3>&1 | cat`, `system("echo a; echo b >&3; echo c")` prints `b a c`. Before that fix, `b` was lost.
- **Likely cause.** Descriptor 3 is written at once, while stdout is held until the command ends.
- **Open.** No fix was tried, and it has no script.
