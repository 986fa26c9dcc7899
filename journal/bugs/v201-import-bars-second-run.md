# V201, V202: a Python child's `import` bars its second run

- **Found by** independent testing of the fix of [V6](v6-child-sees-newer-files.md).
- **How it shows.** The folder of a child's script gains a file, and its rank is lost. The job stopped if the child has imported again after the change (V201, also at 94dbe78d), or has imported first after a `fork` (V202, caused by that fix).
- **Cause,** from reading the code. Only the first listing of a module folder, on the program's first thread, was taken for `import`'s and left uncompared. Python lists a folder again whenever its time changes.
- **Fix.** [Python is now asked](v6-child-sees-newer-files.md) whether a listing is `import`'s, each time and in each process. Only the names of modules count in such a one.
- **Tests.** `late-import-bars-second-run.py` and `forked-import-bars-second-run.py`, in `tests/bugs/process`.
