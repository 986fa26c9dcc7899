# E101: `attach` dropped a script's last work in silence

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** A trap from a sourced file never ran, nor did the end of an inner wrapper with its program's name. The code was 0.
- **Cause.** Only the outer script's text decided that nothing follows the program.
- **Fix.** The program must also be that shell's own child. Bash must not catch `SIGTERM`, as it does once it has a trap for its exit. Another shell's script must neither source nor `eval`.
- **Test.** `tests/bugs/process/scripts-hidden-tail-is-lost.py`.
- **Cost.** After `attach`, a `sh` script that sources a file gives code 1 unless it ends with `exec`.
