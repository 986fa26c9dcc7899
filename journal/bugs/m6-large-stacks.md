# M6: a large stack crashed a rank, or changed its result after a restore

**How it showed.** A program that raised its own stack limit crashed at 128 MB. One whose script said `ulimit -s unlimited`
crashed, or got other addresses, after a move. After `madvise` or `mlock` on an array on the stack, a restored stack could not grow.

**Cause.** In the usual layout the kernel fixes the base of mappings at `exec`, just below the stack's limit of that moment. Ranks
have no randomisation to pad that, and the restorer was started with another limit than the program. And only the piece of a split stack
that is named `[stack]` came back with `MAP_GROWSDOWN`.

**Fix.** Ranks and the restorer run with `ADDR_COMPAT_LAYOUT`, in which mappings go up from a fixed address whatever the limit. The
checkpointer's addresses and the second stacks moved below that one. All pieces that adjoin the stack from below are restored as stack.

**Tests.** `raised-stack-limit-crashes.py`, `script-ulimit-lost-in-restore.py` and `split-stack-cannot-grow.py` in `tests/bugs/process`.

**Cost.** Images of earlier builds cannot be restored.

**Rejected.** One huge limit at `exec`: glibc takes the default size of threads' stacks from it before any code of ours runs.

**Attacked** by running programs with a heap of 40 GiB from `sbrk`, 1 GiB of static data and a mapping of 4 TiB, position-independent and not. All run as before.
