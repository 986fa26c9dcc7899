# R420: a restored thread crashed before the arena was mapped

- **Found by** looping `slow-thread-halts-replay.py` on crowded cores, where it failed in 3 of 48 runs.
- **How it showed.** A rank had a second thread in `MPI_Recv`, while its first slept again and again. Each restore from one checkpoint crashed with `SIGSEGV`, so the job halted or ended, and the program or a disk was blamed.
- **Cause.** A restored process let its other threads go on before it had mapped the arena again. `Sleep::begin` looks at the process slot there, as do demands for checkpoints and the handler of crashes. Only one caller knew of that gap.
- **Fix.** The arena is mapped, and the slot's address set, while the other threads still stand still (`Link::map`). So no caller needs to know.
- **Test.** `tests/bugs/operations/restored-thread-finds-no-arena.py`.
