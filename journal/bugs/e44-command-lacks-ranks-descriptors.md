# E44: a command inherits no descriptor above 2 (open)

- **Found by** independent testing of the ranks' files, children and commands.
- **How it shows.** `./model <(seq 3)` cannot hand its argument to a tool by `system()`.
- **Cause.** The request for a command describes only its rank's stdin.
- **Test.** `tests/bugs/process/command-lacks-ranks-descriptors.py`, which is expected to fail.
