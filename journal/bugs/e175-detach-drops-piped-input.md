# E175: `run --detach` dropped a piped stdin

- **Found by** independent testing of the operator's tools.
- **How it showed.** Under `echo 42 | holdfast run --detach`, rank 0 read nothing. The code was 0.
- **Cause.** The launcher kept only a file as its stdin.
- **Fix.** It lets go only of a terminal, or a socket that is its output too.
- **Test.** `tests/bugs/process/detach-drops-piped-input.py`.
- **Cost.** A program that reads an idle pipe now waits, as without `--detach`.
