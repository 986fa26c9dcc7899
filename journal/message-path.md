# The path of a message when nothing fails

Only the launch target is met. This says what was measured, what helped, and where the rest of the time goes.

Unless it says otherwise, a figure is from an otherwise idle 32-core AMD EPYC virtual machine, with each pool machine a
set of namespaces on its own cores, and TLS between them. Runs are short (2 to 15 s, launch included), so they pay in
full for the first touch of the log's memory, which is dear there: the host takes free pages back. Two cores are either
0.2 or 0.6 us apart from one run to the next, and every small figure swings with that. All runs are shown.

## Where it stands

| What | Target | Ours | Rival | Ratio of medians |
| --- | --- | --- | --- | --- |
| `heavy`, 3 x 8 ranks, 12 steps, no checkpoint saved | 1.05 | 14.65, 10.65, 10.58 s | 7.20, 7.26, 7.38 s | **1.47** |
| `fine`, 3 x 8, 150 steps, 1 saved | 1.10 | 6.28, 6.17, 5.51 s | 2.64, 2.46, 2.36 s | **2.51** |
| `fine`, the same with a ninth core for each agent | | 4.62, 4.50, 4.33 s | the same | 1.83 |
| `fine`, 1 x 8 and two holders, 800 steps, 3 saved | 1.10 | 8.39, 9.46, 9.85 s | 7.48, 7.54, 7.34 s | **1.26** |
| The clock around every exchange, 3 x 8 | 1.03 | 6.28, 6.17, 5.51 s | untimed 4.30, 4.33, 3.94 s | **1.43** |
| The same, 1 x 8 | 1.03 | 8.39, 9.46, 9.85 s | untimed 7.43, 7.62, 8.02 s | **1.24** |
| Inside a machine, 8 B | 1.0 | 0.57, 0.54, 0.29 us | 0.58, 0.67, 0.21 us | 0.93 |
| The same after 16 GiB | 1.0 | 0.44, 0.46, 0.42 us | 0.16, 0.20, 0.19 us | **2.3** |
| Inside, 64 KiB | | 74, 75, 69 us | 19, 23, 12 us | 3.8 |
| The same after 16 GiB | | 9.6, 9.6, 9.3 us | 10.9, 11.3, 11.5 us | 0.84 |
| Inside, 1 MiB | 1.3 | 448, 477, 362 us | 220, 263, 111 us | **2.0** |
| The same after 16 GiB | 1.3 | 462, 375, 377 us | 116, 182, 110 us | **3.2** |
| Between machines, 8 B | 1.5 | 16.6, 15.3, 14.6 us | 10.3, 7.2, 7.2 us | **2.1** |
| Between, 64 KiB | | 160, 216, 135 us | 49, 36, 43 us | 3.7 |
| Between, 1 MiB | 1.3 | 1277, 1445, 1306 us | 209, 152, 259 us | **6.2** |
| `run -n 8` of an empty program | 0.5 s | 0.15, 0.13, 0.12 s | | met |

    bench/run undisturbed --profile fine --steps 150 --compare stock,log-untimed,log    # also --idle-cores 1, --machines 1
    bench/run undisturbed --profile heavy --steps 12
    bench/run pingpong    # also --only inside --warm-up 16
    bench/run launch

Stock MPICH has all 24 ranks in shared memory, so the 3 x 8 rows charge us for a network that it does not cross. MPICH
made to use TCP between the three groups would be the fairer rival, but has no figure: two of three trials on a loaded
host never ended, and two timed runs were given too little time. Open MPI runs over loopback, unencrypted. The runs are too short to reach the checkpoint
interval of a long job. The 8 B row inside a machine passes in one setting and fails in the other, so it is not met.

## What was changed

Old and new ran alternately.

| | Before | After |
| --- | --- | --- |
| Between machines, 8 B | 67.7, 73.4, 78.0 us | 16.6, 15.3, 14.6 us |
| Between machines, 1 MiB | 1609, 1415, 1525 us | 1277, 1445, 1306 us |
| `main`, 8 x 16 ranks, 10 steps | 8.27, 8.11, 8.08 s | 7.05, 7.84, 7.16 s |
| Four local agents on two cores, `small`, 200 steps | 3.36, 2.98, 2.79 s | 2.92, 2.85, 3.30 s |

- **The agent stays awake on an idle core** (`agent/src/vigil.rs`). Waking it from idle cost about 30 us at each end.
  It polls for 200 us when it has a core to spare, or while the rank whose core it is on spins in vain. It never yields,
  since a yield to a computing rank would leave it runnable but deaf for a whole time slice. Instead it backs off when
  polling finds nothing, which also covers agents that share cores unknowingly.
- **It asks for a short time slice**, so that it runs as soon as it is woken, and **binds the ranks** of an exactly full
  machine (`binding.rs`). None of these three applies when ranks outnumber cores, as in the main job.
- **A payload rides behind its packet**, which saves a copy at each end, and malloc keeps what frames have freed.

`fine`, 3 x 8, 150 steps, with those switched one by one (452eb41). Several are single runs, and only the sum is clear
of the noise:

| Bound | Short slice | Polls on a waiting rank's core | Untimed | Timed |
| --- | --- | --- | --- | --- |
| | | | 4.86 s | 8.00 s |
| | x | x | 5.31 | 7.67 |
| x | | | 4.68, 4.53, 4.54 | ran out of time |
| x | x | | 5.14, 4.40, 4.63 | 6.84, 7.45; one ran out of time |
| x | | x | 4.43 | 6.81 |
| x | x | x | 4.76, 4.77, 4.37 | 6.35, 6.52, 6.28 |

All this assumes that a machine's cores are its own. With other jobs keeping the same cores busy, `fine` on 3 x 2 bound
ranks took 4.0 and 7.3 s for 30 steps, against 0.33 s once they had gone. How much of that is due to binding is not known.

## Through the agent, or a direct path

Commit bbd2fd4 gives ranks their own sockets. It has no log, gate, fence or encryption, so it shows the most that a direct
path could gain, and is compared with `--protect none`. `fine`, 3 x 8, 500 steps, before the changes above:

| Stock MPICH | Direct | Through the agent |
| --- | --- | --- |
| 7.12, 7.33 s | 7.45, 7.58 s | 13.58, 13.53 s |

**The direct path wins, by far, and is not the default only because its recovery was not built.** Eight ranks send in
parallel, on cores that they would otherwise spin on; one agent sends for all of them in turn, on a core that it takes
from a rank. A real one must keep sockets out of images, fence and encrypt in every rank, and needs causal logging,
since a rank cannot wait at the gate without going through the agent after all. It should be used only where each rank
has a core: the main job's 16 ranks a core would have many times the connections, and nothing to gain.

## Where the rest goes

- **Small messages between machines:** the agent, as above, and with clocks the gate (`causal-logging.md`).
- **Large messages: fresh pages.** A log must grow until a checkpoint is saved. On a loaded Xeon virtual machine, a MiB
  of new shared memory cost 730 us to write, 80 us for its reader to map, and 280 us to free; rewriting it cost 155 us.
  The 64 KiB rows show the difference. At 1 MiB the log was probably still growing after 16 GiB, since its budget is a
  quarter of the memory. Ordering a checkpoint once the log is many times the size of the state would bound that.
- **Large messages between machines:** on that Xeon, for each MiB and both agents together, copies took 500 us (before
  two of them went), AES 320 us and the kernel's copies 170 us. With TLS in one thread, 1.3x is out of reach.
- **`heavy`** was not profiled. These runs end while the first checkpoint, of 6.5 GB, should be on its way to the
  holders, so they say little about a long job. With `--protect none`, 15 steps took 11.19 and 9.75 s against 10.99
  and 8.41 s.
- **The clock on one machine** is unexplained. No message waits there, and a profile shows no time in reading or
  recording. The timed run always came last on its pool, which may be the cause; an earlier pair gave 4.75 and 4.47 s.

## Wrong guesses, and what was not tried

- That the kernel puts two ranks on one core to make room for the agent, which would have explained a factor of two.
  Binding gained a tenth or so.
- That huge pages would cure the first touch. `MADV_COLLAPSE` works on shared memory whatever the system's setting, and
  cost 342 us a MiB once, but 1954 us in the other run, probably since the host had taken those pages back. It also
  stalls one rank, and so all, in lumps. `MADV_POPULATE_WRITE` saved 13%. Neither was kept.
- Not tried: link-time optimisation (the profiles show little time in our own code), and delaying a rank's doorbell so
  that its sends share a frame.
