# What stopped real codes

[The check](../docs/real-codes.md) found these, beyond [the other MPIs' libraries](replaced-libraries.md) and the cycle counter.

**FEniCSx hung without a fault.** It finds its neighbours by probing for synchronous sends until a barrier ends, makes a graph communicator of them, and does so again with the same tag.
Backtraces had three ranks in the second round, and one waiting for a neighbour from the first. Our creation of a communicator was one broadcast, so rank 0 could run ahead, and be heard in
the wrong round. The standard allows that, but MPICH and Open MPI both synchronise there, and now we do. It costs one more pass of a tree for each creation, which was not measured.
The first guess, that polls starved one another, was wrong.

**FEniCSx compiles into `~/.cache`.** Opening that folder would show the job tokens, and let it plant code for other programs. A mount over it would have to be repeated in the launcher's
service and in every sandbox, and was not built. The job gets `XDG_CACHE_HOME` instead. A library that spells out `~/.cache` still needs `--allow-write`.

**Quantum ESPRESSO** sends an uninitialised line that held [glibc's pointer guard](second-stack.md).

**Still open:** our copies of the compilers' libraries come before a `RUNPATH`. They should serve only where the program would find none.
