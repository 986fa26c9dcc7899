# V201, V202: a Python child's `import` bars its second run

- **Found by** independent testing of the fix of [V6](v6-child-sees-newer-files.md).
- **How it shows.** The folder of a child's script gains a file, and its rank is lost. The job stops if the child has imported again after the change (V201, also at 94dbe78d), or has imported first after a `fork` (V202, caused by that fix).
- **Cause,** from reading the code. Only the first listing of a module folder, on the program's first thread, is taken for `import`'s and left uncompared. Python lists a folder again whenever its time changes.
- **Open.** Letting more listings off would bring V6's wrong answers back. `tests/bugs/process/late-import-bars-second-run.py` and `forked-import-bars-second-run.py` are expected to fail.
