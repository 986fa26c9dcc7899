# S2: a paused job repaired no copies

**How it showed.** Machines were lost one at a time, and replaced, while a job was below its minimum or waited for another rank. After three
losses a rank had no copy.

**Cause.** Only a rank's own machine made copies, and such ranks had none.

**Fix.** A rank that has run nowhere for 5 s with fewer than two copies on usable disks gets further holders (`pool/repairs.rs`). That includes one
which has a machine, and cannot start until its log is stable. Each asks all that
have a copy, and keeps the latest checkpoint and the longest journal (`keep/repair.rs`). That is what those disks could have had themselves,
so a rescue or revival judges it by its claim like any other. The holder becomes *ready* only if the rank merely waits for a machine, and the
copy is from a ready holder: only then is the journal known to be whole.

**Tests.** `operations/paused-job-loses-copies.py`, also with `stranded`; four scripts in the simulator's `pauses`.

**Cost.** Two decrees and two frames are new. Nothing is repaired while the coordinators have no majority, since nobody can be named a holder.

**Attacked** with about 1,000 simulated pauses of five kinds, with losses, power cuts and damage aimed at the repairs and rescues. None gave a wrong result, and single losses 15 s apart lost no job.
One showed [S16](s16-paused-rank-without-holders.md). `operations/no-majority-repairs-nothing.py` shows what is left.

**Without a majority** a rank now has three copies to lose and not two, with its [own machine's](s11-last-checkpoint.md#the-restart). Repair itself is not impossible there, and has not been built. Nobody can be named a holder, but a copy
need not be: an own copy is not either, and is offered and judged afterwards. What stands in the way is that the replacements cannot join. Machines that have not joined would have to find out by themselves which holders are dead,
exchange a job's frames with members, and keep copies on a disk that the pool has never seen, which `review_copies` sets aside.

**Tried and undone: `chaos` that strikes during repairs,** as long as a copy is left. A machine that a repair needs is given up 2 s later, and half the faults then met one.
The tutorial's run with faults took over 100 s on a busy host, and its test ran out of time. So `chaos` waits for repairs as it did, unless it is given `--overlap`.
That was not the only cause: on cores that other tests shared, that run did not end in 110 s on dcc7773 either.
So `make test` now runs the tutorial's test alone, with its limit and workload unchanged.

Later, on busy hosts, the test was silent for 38 to 73 s of its 102, and 38 to 52 s on the build before. The run with faults took 12 to 50 s of that: each fault costs about 2 s, and a starved job meets more of them.
