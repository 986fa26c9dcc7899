# A replay gets each signal where the first run did (C5)

**Problem.** A model sets a flag on `SIGALRM`, and writes its restart file at the next step. A restored timer went off at another step, and the job ended as not deterministic.
`SIGUSR1` to the launcher, which is how schedulers warn a job, was our own request to make way for another launcher.

**Rule.** The first thread counts *points*: sends, waits, polls, clock readings, sleeps, replies from the launcher, and changes of timers and handlers. A signal is held until the next one,
and a keyed record has that count. A replay holds every real signal until the job's replays are over, and sends itself the recorded ones. A recorded alarm uses up the real one, or else moves the timer on.

| Option | Verdict |
| --- | --- |
| Count branches, and replay to the instruction | Needs performance counters, which most cloud machines hide. Not built |
| Take a checkpoint after each signal | A periodic timer would take hundreds a second. Not built |
| Give each point an index in the journal | Every send would become a determinant. Not built |
| **Count points in a static word** | A call of `pthread_self`, three loads and a store at each |

**Where no point comes.** A signal that ends a wait in the kernel is handled at once. Sleeps have a position to themselves, so a replay ends the same one, with the same time left.
One that has waited through 0.25 s of processor time is handled where it is. A replay then handles it halfway there, since flags are mostly read just after one point or just before the next.
A timer of ours sends that same signal as a reminder meanwhile, so no signal is taken from the program.

**From the launcher.** A run of MPICH 4.0.2's `mpiexec` showed that it passes on `SIGUSR1`, `SIGALRM`, `SIGQUIT`, `SIGINT` and `SIGTERM`, and dies of `SIGUSR2`, `SIGHUP` and `SIGXCPU`.
We pass on the first three. The other two have released meanings: a job outlives a launcher whose computer shuts down.
An entry in the cluster log would outlive the launcher, but changes the stored fold. Instead the launcher tells the machines every 2 s, with a stamp that is in the rank's image and record.
A signal is lost only if the launcher is lost too before the rank's record is safe.

**Wrong guess:** that a pending signal in an image needs no care. The restored process sent it to itself, so it passed for the program's own and ran beside the recorded one. `alarm-comes-twice.py` caught that.

**Tests.** `tests/bugs/process/signals-replay.py`. [The manual](../docs/clocks-and-signals.md#signals) lists what is not recorded.
