# I16: state after restore

**Who found it.** Independent testing of the core, at 36260a08.

**How it showed.** A restore or move loses `MADV_WIPEONFORK`. It repeated, and did not show without its trigger.

**Cause.** An image had none of a mapping's flags but its rights.

**Fix.** A snapshot reads them from `/proc/self/smaps`, into a table that is saved with the memory. So the format is as before.

| State | After a restore |
| --- | --- |
| `MADV_WIPEONFORK`, `MADV_DONTFORK`, `MAP_GROWSDOWN`, registrations for private `membarrier`s | As before, or the restore fails |
| Other advice, `mlock`, `mseal`, timer slack, personality, the permission for AMX (not run) | As before, if the machine allows |
| `MAP_NORESERVE`, `MAP_HUGETLB`, `MAP_DROPPABLE`, `MCL_FUTURE`, memory policy, binding to cores, I/O priority | Dropped, since they change only speed and accounting |
| A protection key, `userfaultfd`, a shadow stack, a device, any flag that we do not know | The snapshot is refused, by name |

**Rejected, untried.** Noting the calls of `madvise` would cost less, but miss those without libc, and need to follow `mremap` and `munmap`.

**Tests.** `tests/bugs/process/restore-loses-wipe-on-fork.py` and `crates/image/tests/programs/flags.c`.

**Cost.** Reading `smaps` walks all page tables once more for each snapshot.

**Left,** from reading the code. A restore drops what a program has forbidden itself (its own seccomp filter or Landlock rules, `PR_SET_TSC`, `PR_SET_MDWE`), its keyrings, its adjustments of
`SEM_UNDO`, and the AMX tiles of a thread that is stopped amid their use.
