# The path of a message when nothing fails

The launch and 8 B inside a machine meet their targets, and the clock now costs nothing that shows. `fine`, `heavy`, large
messages and messages between machines miss theirs. This says what was measured, what helped, and where the rest goes.

Figures are from a 32-core Xeon virtual machine unless they say EPYC, with each pool machine a set of namespaces on its own
cores, and TLS between them. The host was shared, and nearly idle only for a few minutes, so **most figures are single
runs** of a few seconds, and stock MPICH itself varied by a fifth between them. Runs taken under load are left out: there
`fine` took 7.5 to 11 s for stock's 2.5, old and new alike, and twice did not end within 20 s.

## Where it stands

| What | Target | Ours | Rival | Ratio |
| --- | --- | --- | --- | --- |
| `fine`, 3 x 8 ranks, 250 steps, 2 checkpoints saved | 1.10 | 5.26 s | 4.23 s | **1.24** |
| The same without launch and exit | | 5.00 s | 3.67 s | 1.36 |
| The same before these changes and causal recording, 3 saved | | 10.07 s | 4.23 s | 2.4 |
| `fine` without its clock, 1 saved; before, 1 saved | | 4.69; 5.18 s | 3.53 s | 1.33; 1.47 |
| The clock around every exchange | 1.03 | 5.26 s | untimed 5.48 s | 0.96 |
| `heavy`, 3 x 8, 15 steps, none saved | 1.05 | 14.01 s | 12.77 s | **1.10** |
| The same without launch and exit | | 13.28 s | 11.59 s | 1.15 |
| Inside a machine, 8 B, after 4 and 8 GiB | 1.0 | 0.41, 0.40 us | 0.41, 0.41 us | 1.00, 0.97 |
| Inside, 64 KiB | | 18.2, 17.9 us | 13.1, 12.8 us | 1.4 |
| Inside, 1 MiB; 6 and 11 saved | 1.3 | 304, 267 us | 119, 120 us | **2.6, 2.2** |
| Between machines, 8 B | 1.5 | 10.5 us | 5.4 (4.6) us | **1.95** (2.3) |
| Between, 64 KiB | | 81 us | 33 (30) us | 2.5 (2.7) |
| Between, 1 MiB, after 1 GiB; 7 saved | 1.3 | 856 us | 478 (161) us | **1.8** (5.3) |
| `run -n 8` of an empty program, EPYC | 0.5 s | 0.15, 0.13, 0.12 s | | met |

    bench/run undisturbed --profile fine --steps 600 --compare stock,log,log-untimed
    bench/run undisturbed --profile heavy --steps 50
    bench/run pingpong --only inside --warm-up 16
    bench/run pingpong --only between --warm-up 2
    bench/run launch

Stock MPICH has all 24 ranks in shared memory, so the 3 x 8 rows charge us for a network that it does not cross. Open MPI
is unencrypted, and crosses the same bridge as we do; in brackets it runs over loopback. The rows between machines had
other work on the host, though little on their cores. The interval assumes a loss every 70 s at first, and lengthens as a
run goes without one: by a third after a minute.

## One agent on a machine that has no core for it

With a rank on every core, the agent works on a core that it takes from one of them. A trace of the scheduler showed
what that costs: an interrupt to wake it took 20 to 25 us and cost its sender 10, where a rank that hands over its own core
takes 2. And being called for each message, it keeps that rank from its own sends.

So while traffic is dense **the agent takes turns with the rank on its core** (`agent/src/vigil.rs`, `shm/src/doorbell.rs`,
`rank/src/waiting.rs`). It polls while that rank waits. When the rank has work the agent *dozes*, deaf to packets. Sends
that a wait is likely to follow only leave word, and the rank hands the core back when it next waits. Other ranks call
after 30 us, and a doze ends by itself after 5 ms, so nothing but speed depends on any of it.

Microseconds for eight short computations (53 us in all) with a halo exchange after each, and one reduction, on 3 x 4 ranks;
medians of 1,000, two runs each. Stock MPICH took 94. Commit b9ff6b9 has the switches.

| The agent | |
| --- | --- |
| is called for each message | 840, 922 |
| **takes turns** | 571, 655 |
| takes turns, but keeps the core for 30 us while other ranks wait for it | 799, 767 |
| takes turns, at real-time priority | 698, 804 |

Keeping the core fails because the ranks that wait are an exchange ahead, and wait for the very rank that is kept out.

Earlier steps still hold: the agent polls for 200 us on a core that is idle (8 B between machines fell from 73 to 15 us on
the EPYC), asks for a short time slice, and binds the ranks of an exactly full machine. None of this applies when ranks
outnumber cores, as in the main job.

## When the cores are not ours

A spinning rank yields, and a busy stranger then keeps the core for a whole time slice at every message. With a busy loop
on each of four cores, 200 steps of `small` on four ranks had not ended after 12 s. Ranks now count the time that they are
kept from spinning. If that is 0.4 of a core beyond the agent's own work, they sleep instead, unbound, for a pause that
doubles up to 32 s (`agent/src/crowding.rs`). The same job took 3.8 and 2.8 s; five ranks, which never spin, took 2.8 s.

For the same reason ranks do not yield while a checkpoint travels, but sleep after 400 us: a transfer in the idle class
gives the core back at once to a rank that wakes, and not to one that has yielded. One pair of runs gave 4.69 s against 4.96.

## The log's memory

A MiB of new shared memory cost 730 us to write, against 155 us to rewrite. These were made together, and not timed apart:

- A log above 512 MiB and 48 times the state **orders a checkpoint** (`schedule.rs`), unless the user has set the interval.
  To judge by its page faults, the ping-pong's log then levels off at 2 to 3 GB, not at an eighth of the memory.
- A rank that has waited 100 us touches the blocks that will be needed next.
- Blocks are freed and taken in chains. Singly, taking them was a quarter of a large write.
- The mapping is marked sequential, or a process that ends spends 0.4 s a GiB on ranking its pages.

Once its measure of the disk included spilled logs, the budget test failed on a loaded host, with 394 MiB for 384: a
checkpoint took 5 s, and a writer over its budget was slowed only to 128 MB/s. At one and a half budgets it now all but
stops, while every rank of its machine has a checkpoint on its way.

## Through the agent, or a direct path

Commit bbd2fd4 gives ranks their own sockets. It has no log, gate, fence or encryption, so it shows the most that a direct
path could gain, and is compared with `--protect none`. `fine`, 3 x 8, 500 steps, on the EPYC and before any of the changes above:

| Stock MPICH | Direct | Through the agent |
| --- | --- | --- |
| 7.12, 7.33 s | 7.45, 7.58 s | 13.58, 13.53 s |

**The direct path wins, by far, and is not the default only because its recovery was not built.** Eight ranks send in
parallel, on cores that they would otherwise spin on; one agent sends for all of them in turn, on a core that it takes
from a rank. A real one must keep sockets out of images, fence and encrypt in every rank, and needs causal logging,
since a rank cannot wait at the gate without going through the agent after all. It should be used only where each rank
has a core: the main job's 16 ranks a core would have many times the connections, and nothing to gain.

It was weighed again once the agent took turns, and still not built. `fine` reads the clock around every exchange, so each
rank would have to carry its whole machine's outcomes ahead of its bytes, and the receiver's agent take them in before the
rank reads on. That is the protocol a second time, inside the ranks and outside the simulator.

## Where the rest goes

- **`fine`:** an exchange through the agent takes about 55 us: 14 for two `sendmsg`, 8 for two reads, 10 to 20 for handing
  the core to and fro, and the rest spread thinly over the protocol and TLS. A step has 56 of them and takes stock MPICH 12
  to 15 ms. So this design ends near 1.25, and only the direct path gets below.
- **`heavy`:** each of a step's 49 exchanges waits for one thread to carry over a megabyte each way, on the core of a rank
  that has its own halos to pack. By arithmetic that is 6%. The first snapshot costs 0.2 s. A run long enough to save
  checkpoints was not made; by arithmetic their transfer needs 7% of the cores, which must come from idle time.
- **1 MiB inside:** two threads that copy through a warm GiB of blocks take 132 us, so the target is within the design's
  reach. New peaks of the log, and checkpoints that follow each other on the ranks' two cores, are the suspects for the
  rest. Chains of blocks came after the quiet runs; under load they gave 257 and 261 us against MPICH's 232 and 248.
- **8 B between machines:** 5 us more than Open MPI, in two agents, with no function above a few percent.
- **1 MiB between machines**, for both agents together: AES 130 us, copies in user space 200, the kernel's copies and page
  clearing 200. With TLS in one thread a side, 1.3 times loopback is out of reach.
- **Collectives** enter each machine once, which is the least that they can. The tree is binary, so a reduction over
  hundreds of machines crosses the network more times in a row than its brackets demand.

## Wrong guesses, and what was not tried

- That the kernel puts two ranks on one core to make room for the agent. Binding gained a tenth or so.
- That the scheduler keeps a woken agent waiting. 99 wake-ups in 100 took under 55 us, and real-time priority gained nothing.
- That huge pages would cure the first touch. `MADV_COLLAPSE` cost 342 us a MiB once and 1954 us the next time, probably
  since the host had taken those pages back.
- That a cleverer copy would help. Non-temporal stores gave 119 us for 132, and prefetching made it worse.
- Link-time optimisation builds, but was never timed, and is off. A record layer of our own would save rustls's two
  copies at the receiver, about a tenth of the agents' work, and did not seem worth home-made cryptography.
