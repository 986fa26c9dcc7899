# A rank a core, when nothing fails

Where the undisturbed rows stand once [ranks piggyback](direct-piggybacks.md), what else was changed for them, and where the rest goes.
*EPYC* is a virtual machine of 32 cores that ran nothing else, though its host did. *Xeon* is four cores of one whose other cores were overloaded.
Times are from launch to end, in turn with the rival, at the interval that the runtime picks.

| What | Where | Target | Before | Now |
| --- | --- | --- | --- | --- |
| `fine`, 3 x 8, against MPICH in shared memory | EPYC | 1.10 | 1.47 | **1.12, missed** (1.09 to 1.17) |
| Its clock readings | EPYC | 3% | 41% | **5%, missed** (1 to 10%) |
| `heavy`, 60 steps and one checkpoint, one run | EPYC | 1.05 | 1.22 | **1.11, missed** |
| MITgcm, HPCG; NAS CG, MG, FT (class B), LU (A); 4 machines, against MPICH over TCP | Xeon | 1.15 each | FT 1.97 | 1.05, 1.05; 1.14, 1.04, 1.09, 1.06 |
| The same inside one machine | Xeon | 1.15 each, mean 1.05 | mean 1.03 | 1.11, 1.05; 1.06, 1.15, 1.19, 1.00: **mean 1.09, missed** |
| Ping-pong in a machine, 8 B | Xeon | 1.0 | 1.03 | **1.07, missed** |
| The same where the two cores seem to share a cache, and where not | EPYC | 1.0 | 1.9, 0.85 | **1.9**, about 1 |
| Cold, 1 MiB | Xeon | 1.3 | 1.66 | **1.66, missed** |
| Between machines, against Open MPI over the same bridge, 8 B | EPYC | 1.1 | 1.63 | **1.16, missed** (0.81 to 1.20) |
| 1 MiB | EPYC | 1.1 | 1.15 | **1.48, missed** (0.94 to 1.52) |

The outside programs have two runs each, and single runs there vary by a tenth.

## What was changed

| Change | How it was found | Measured |
| --- | --- | --- |
| **The agent looks for packets once more before it dozes.** A link moves 256 KiB in a turn, and a doze of 5 ms followed each while the rank computed. | Offsets logged at every tick rose by 3.7 MB in 100 ms. | 4 ranks swap 32 MiB each way: 650 ms falls to 260; MPICH takes 120. |
| **Direct reads extend the credit,** every 2 MiB. The agent's share of a large message could otherwise wait for a tick. | By reading. | With the longer spin, about 1,000 ms fell to 650. |
| **An all-to-all sends large blocks in pieces of 256 KiB,** with receives between, so the ranks' sockets never fill. | FT's cores were idle for a third of the run. | The same swap as `MPI_Alltoall`: about 1,000 ms falls to 225; MPICH takes 165. |
| **Ranks spin for 50 ms, not 2.** A land mask makes some wait longer than 2 ms in every step, and a sleep on a socket ends through the agent. | 4% of `fine`'s cores were idle. | Its steps took 5.14, 5.72, 5.32 s before, and 4.80, 5.15, 5.38 after. |
| **A clock reading takes about 6 bytes, not 20:** the step from the last, under a header of three. | The agents' work went by the bytes, and no function stood out. | The clock's cost falls from about 10% to 5%. |
| The agent's transfers no longer count as strangers on the cores, which had ranks stop spinning. | By reading. | Not timed apart. |

| Tried on `fine`, three runs each | Seconds of steps | Without |
| --- | --- | --- |
| Moving the agent to the core of the rank that waits most, and calling it in that rank's long waits (d254d0b) | 4.82 (median of six) | 4.66 |
| Spinning through checkpoints as well | 4.96, 5.07, 5.47 | 4.80, 5.15, 5.38 |
| No yield in a wait's first 200 us, and no warming of pages | 5.02, 5.40, 4.95 | the same |

**Spilling only what would take fresh pages** (598089a) brought the cold 1 MiB from 1.66 to 1.48, and was reverted. A program that sends in bursts then
finds no room made between them, and takes fresh pages for each: an all-to-all of 384 MiB in one machine took 104 ms, not 48. With the rule only while a checkpoint
travels it took 63 ms (the rest may be the pieces), and the ping-pong was back at 1.68. The figures for `heavy`, the last of `fine` and the outside programs were taken with the first rule in.

## Where the rest goes

- **`fine`.** The median step takes MPICH 12.9 ms, and us 14.0 without the clock and 14.8 with it. `--protect none` is no faster than the untimed run, so that first
  millisecond is probably TCP, which the rival does not cross. The checkpoint adds about 3%, which is what its interval is chosen to cost. In a profile the cipher had 0.4% of the cores,
  and the ring of piggybacks 0.2%. Not built: sparing the agents' links what the ranks have carried already.
- **`heavy`.** Without a checkpoint, 15 steps took 9.11 s against MPICH's 9.24. So the rest is the first checkpoint, of 6 GB to one shared disk, and a log that has outgrown its working set.
- **Cold 1 MiB.** The median message takes about 1.05 times MPICH's time. The rest is in a tail that a warm log has too, so it is the checkpoints, of which this program
  orders ten a second, and not fresh pages. Those are what 64 KiB loses on, since it comes first: 16 us of 31. Fewer checkpoints would take more fresh pages.
- **8 B in a machine** has two modes on the EPYC, for MPICH (0.16 and 0.61 us) as for us (0.31, and 0.5 to 0.66). f2ec31b had the same two, so runs that compare
  one mode with the other show a regression that is not there. The faster mode has not been profiled.
- **Between machines,** 1 MiB took 499, 517, 654 and 666 us, and Open MPI, unencrypted, 437 to 550. Why it has two modes is not known, and it has not been profiled.
- **Messages of many MiB** between machines still go mostly through the agents, at twice MPICH's processor time. Bytes that a busy receiver leaves unread for 0.3 s are sent twice.

## Wrong guesses

- That the large messages' stalls were resends, or TCP's. They were as long as a resend takes by chance.
- That a cold log loses on fresh pages. By the time of the 1 MiB messages it hardly takes any.

## Appendix: raw runs

`fine`, 300 steps, seconds, in three rounds. MPICH: 4.56, 4.34, 4.53. Protected: 5.02 and 5.17, 5.13 and 4.99, 4.97 and 4.91. Untimed: 5.02, 4.58, 4.76.
With records of 20 bytes: MPICH 4.39, 4.81, 5.06; protected 5.24, 5.56, 5.87; untimed 4.66, 5.16, 5.09; `--protect none` 4.78, 4.89, 4.86.
With the short spin too, on a noisy host: MPICH 5.11, 4.54, 4.38; protected 13.34, 5.80, 5.33; untimed 5.61, 5.64, 5.26; and for 900 steps 12.80, 21.24 and 17.42.
The host took 32 and 23 core-seconds from the rounds with those two slow runs, but their cause is not known.

`heavy`: 35.34 against 31.78. It and the last three ping-pongs between machines had the agent on the idlest core.

On 4 machines, ours and then MPICH's: MITgcm 8.60, 9.20 and 7.97, 8.94; HPCG (64 cubed, fixed work) 14.77, 14.00 and 13.47, 14.02; CG 14.16, 12.22 and 12.16, 11.05; MG 4.32, 2.53 and 4.21, 2.39;
FT 15.18, 15.35 and 14.39, 13.64; LU 8.56, 8.58 and 8.06, 8.11. MPICH hangs in `MPI_Finalize` over TCP, so a barrier was preloaded in its place.

Inside one machine: MITgcm 4.89, 4.34 and 4.06, 4.26; HPCG 13.64, 15.06 and 13.39, 14.04; CG 10.70, 11.01 and 9.95, 10.59; MG 2.24, 2.45 and 2.09, 1.98; FT 13.93, 16.80 and 11.72, 14.10; LU 8.10, 7.36 and 8.24, 7.30.
The earlier mean had HPCG at 0.85, for a set time. FT was 1.05 then; it sends in bursts, so the reverted rule probably slowed it. These have no profile.
