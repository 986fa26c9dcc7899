# M345: a program is told that its bytecode is missing

**How it showed.** Before joining, a program looked at `part.py` and then opened `part.pyc`, or that module's file in `__pycache__`. It got `ENOENT`, with no fault.

**Cause.** An import must find no bytecode, or a replay would make other requests ([M13](m13-replay-reads-newer-files.md)). Any open of a `.pyc` after a `stat` of its source was taken for an import.

**Fix.** It counts as one only if the name has an interpreter's tag, and nothing was opened in between (`is_import_of_bytecode` in `intercept/src/files/early.rs`). So a program that reads the source first is served.

**Test.** `tests/bugs/process/early-bytecode-is-hidden.py`.

**Second fix.** A program that made the very calls of an import was still refused. Now Python is also asked whose code is running, and only `importlib`'s loaders are told that there is no bytecode (`intercept/src/python.rs`).
That takes the interpreter's lock for a moment. The test is `bytecode-read-like-import.sh`. Bytecode is read on the machine, so what depends on it may stop a replay from the start, which is [M46](m46-early-habits-stop-replay.md).

**Rejected.** Asking for the two `stat` calls of a search along `sys.path`. A module that is loaded by its file's name has only one, and its replay would run newer bytecode.

**A regression.** At first every `open` made the process forget its last `stat`, also that of a folder which an import was about to list. After a command, the whole folder was then read on the machine,
and a replay stopped. `replay-discards-results.py` showed it. Now only the look at a source is forgotten.

**Attacked** with `reload`, `runpy`, `inspect` and a module that is loaded by its file's name, beside a busy thread. With the source edited and one or two kills, each replay ran the old module.

**Attacked again** with `py_compile`, `marshal` and `get_code` before joining, through kills before and after checkpoints and in the replay, a drain, a lost machine, three `attach`es and three `restart`s. All was as under MPICH.
