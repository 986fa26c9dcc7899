# V200: a static child's `mmap` fails with `EINTR`

- **Found by** independent testing of the fix of [V144](v140-fixes-for-locks-and-second-runs.md), which caused it.
- **How it shows.** A static child has a handler without `SA_RESTART`, and a timer of 200 µs. Of 20,000 shared, writable mappings of its own file, 169 to 282 failed in three runs. None did at 94dbe78d.
- **Cause.** The filter sent each such `mmap` to the supervisor, and a signal ended that wait, as in [L112](l112-command-calls-interrupted.md).
- **Fix.** The filter picks no `mmap` any more. A [tracer](../tracer.md) reports those of lent files.
- **Test.** `tests/bugs/process/static-childs-mmap-is-interrupted.py`.
