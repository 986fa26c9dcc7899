# One queue for all tests

**Problem.** `make test` took 44 minutes on 32 cores. It ran five phases in turn, and for half of that time ten lanes of scripts kept about six cores busy.
More lanes did not help: the scripts saw each other's processes, and every launch reads all of `/proc`.

## What changed

| Change | Gain by itself |
| --- | --- |
| Each test has its own PID, network, mount and IPC namespaces, home and temporary folders | 88 scripts on two cores, four at once: 630 s and five failures before, 261 s and none after. That was one run each, under a load that varied. |
| Up to two scripts share a lane of four cores, by their recorded CPU time | Up to 16 run at once on 32 cores, where ten did. With 32, the longest ones filled 16 GB of disk together. With 42 at once beside other work, launchers waited over a minute for each other's `syncfs`, and 14 scripts ran out of time. So eight to a lane was not tried. |
| The account's home is the test's own too | A launch no longer searches the 11,500 folders of Go's modules that building etcd leaves, which took about a tenth of an empty job's CPU time. |
| Crate tests and linters are in the queue | They ran one binary at a time, and clippy held the lock that the test builds wanted. It was not timed apart. |
| The simulator's scenarios are built once | 15 scripts each called cargo and waited for its lock. Two of them now take 0.5 and 2.3 s. |
| Stock MPICH's answers are kept on disk for one run | Nothing: it keeps a gain. The usual answer takes 19 s, and each test is now a process of its own. |

The suites in `tests/tests` keep a lane each and start first, so that their neighbours are of their own kind, as before. An agent that is silent for 0.8 s
fails them, and some scripts write gigabytes. The tutorial still runs alone, for about 90 s.

**The aim of 20 minutes is missed.** The builds took 4.5 minutes, and the first 60 of the 152 `system` tests took 13 more with all cores busy. Most of those run the ocean on 64 ranks for 600 steps,
which takes 250 to 500 s of CPU, about half of it in the kernel, at da218ec9 too. No schedule helps there: a step with many ranks on a core must get cheaper.

**Not chosen.** cargo-nextest would be a second queue, which knows nothing of the scripts. A pool shared by scripts, a memory file system or a cheaper profile
would change the timing of the faults. Scripts beside the builds would meet a load that varies from run to run.

**Record durations from a run on an idle machine.** Under load a test takes longer for the same CPU time, so it would be given too small a share.

## The passes over `/proc`

An empty job of four ranks on a local pool made 23 passes to find agents' data folders ([X19](bugs/x19-other-pools-data-folder.md)), and one to find running
sandboxes ([G1](bugs/g1-later-pool-is-open.md)). Eight were for trials of what the kernel supports, which run nothing of a job's, and are gone.
The others look links up from an open folder, list no more descriptors than they read, and open only the mount namespaces that are new to them.

| CPU seconds of that job, three runs each | Before | After |
| --- | --- | --- |
| Alone | 0.81 to 0.84 | 0.76 |
| Beside 2,000 sleeping processes | 1.43 to 1.46 | 1.18 to 1.21 |
| Beside those and ten more jobs | 1.63 to 1.74 | 1.37 to 1.46 |

The two builds also differ by other work. A crowd costs about a quarter less, and **each sandbox still makes one pass**. Every way round that pass was less strict:

- A pass that is reused misses an agent that has started since.
- Looking only at the process ids that are new since the last pass fails when they wrap round, which a job can bring about.
- Abstract sockets as a list of agents miss those in other network namespaces, and those of earlier releases.
- `/proc/locks` names the agents, but is read in pieces, so a job that takes and drops locks could make a line be skipped.

## The fragile tests

- **`pools-end-drops-output.py` and `thread-aborts-after-exec.py`** failed whenever they ran under a bare `unshare --pid --fork`. Their programs wait while
  `getpgid(cue) > 0`, and a process group whose leader is outside the namespace has the id 0, so they did not wait. The runner starts a session inside.
- **`wrapper-is-lost-in-silence.py`** found a real bug, which has nothing to do with namespaces. Its case `tee` replays `os.system("program | tee -a log")`,
  and how that ends varies from run to run. Of 50 runs at da218ec9, eight ended with code 0 and a log without its last line, two hung, and ten stopped with another
  message than the script demands. The case `piped` of `replay-discards-results.py` has stopped with that message too.
- **`caught-signal-ends-job.py`** was wrong. It counted a move as the rank's replacement, so if a restore took over 0.5 s it signalled an id that was gone.
  Without that sleep it fails in just that way. It now waits for the replacement, and sets up a new pool if the rank has moved before the signal.
  The first guess was that the drain takes the rank away within the script's 0.2 s, but the rank was still there after 2 s.
- **`child-cannot-read-appended-file.py`, `scripts-hidden-tail-is-lost.py` and `replay-loads-plug-in-twice.py`** ran out of time once, at a load of up to 600 among
  other tests' processes. In namespaces they take 9, 7 and 2 s, against limits of 40 s or more for each step. Starvation is the likely cause; it was not reproduced.
- **`poll-count-cut.py`** must land its losses in jobs of 2.5 s, and keeps two cores busy, so it has a lane of its own.
- **It, `halt-after-restore.py` and `attach-doubles-log-with-stderr.py`** draw their faults without a seed. They are unchanged: the outcome depends on scheduling,
  so a seed would not repeat it, and every draw must hold.
- **`home-job-child-runs-again.py`** ran out of time once at a load of over 200, while its launcher waited for the disk. A sync of a file system
  waits for every test's writes to it, so scripts are not shielded from each other there.
- **Tight bounds** are unchanged, and each test has a lane. The drain within 10 s (`elasticity.rs`) and the stall under 4 s (`seats.rs`) wait for the one disk.
  A healed link has 2 s (`links.rs`), of which a dial into the silence can take 1 s and the pause before the next 0.5 s. `placement.rs` must find one busy core among idle ones.
  The tutorial may be silent for 102 s, and ran out of that once at a load of 85.

## Tests that failed beside others

- **The tests of the cluster log and of the network, and one of load balancing,** bound times or measure idle time. The system tests write 700 MB/s to the one disk, so these now run before them, on an idle machine.
  That costs about a minute. The cluster log's tests also had races of their own ([T200](bugs/t200-older-etcds-seats-do-not-resume.md)).
- **`cut-host-is-last-copy.py`** said `running` after its 100 s in three runs with 32 scripts or more at once. It takes 53 s with a lane to itself, and three at once on a busy lane passed in 127 s.
  So it was probably slow and not stuck; a failure now says when the job last printed. It has a lane of its own, like `io-thread-ends-job.sh`, whose undisturbed run takes 9 s of its 50, and `vouch-ahead.py`.
- **`three-images.py`** twice found no own copy just after the first checkpoint, once as the disk ran full. The cause is not known, and eight tries under load did not show it.
- **`undo-folder-loses-the-job.py`** was wrong. If it removed the folder while the job still repeated old lines, the launcher rightly left before the awaited warning.
- **`scratch_files_without_a_name_outlive_…`** failed in 9 of 25 runs under load, and had found a bug. A launcher's computer was lost after a scratch file had been copied to the records, and before its removal had a receipt.
  `attach --force` then repeated the removal on a disk that never had the name, so `unlink` failed. Such a removal now counts as done, unless the successor has just made the file anew.
  That alone did not mend it. The ledger took a new file system in memory for the old one, since both had the same boot and the same first inode. It now compares their ids.

**On a host that takes a third of the cores' time,** and at a load of 300 to 400, six scripts and one system test ran out of time. The scripts were `small-packets-only.py`, `aio-write-stops-replay.py`,
`server-hangs-threads-replay.py`, `message-overtakes-truncation.py`, `loss-without-launcher-drops-writes.py` and `launcher-leaves-as-the-halt-ends.py`. Each passed at a lower load.
`message-overtakes-truncation.py` failed there with format 7 too. `small-packets-only.py` failed 3 of 4 times, once at a moderate load, and then passed 10 of 10, as 70a007a3 did beside it.
A slow disk and heartbeats were suspected, both wrongly. It had found a bug, and `loss-without-launcher-drops-writes.py` had a race of its own: see [rare failures](rare-failures.md).

## Where the system tests' time goes

These are shares of their processor time in one sample of 10 s, with eight running and builds beside them.

| Part | Share |
| --- | --- |
| The agents' loops, of which a fifth is in sending and receiving | 40% |
| Transfers and records of checkpoints. An eighth of that is in making files, since ext4 without a journal steps over each inode that was freed lately. | 34% |
| The ranks, with 3% for the model's own step and 2% for reading `smaps` | 20% |
| etcd | 5% |

No single cause stood out with a tenth. Checkpoints come by the clock, so a slower machine makes more of them, and loses more than in proportion.
