# How soon a silent machine is given up

## The problem

Detection took 0.87 s of every stall, which is an eighth of all that a goodput of 0.90 allows a loss. Patience could not
simply be cut: on a loaded host an agent is sometimes silent for half a second, and a false alarm costs as much as a loss.

## Options

| | Detection | Against it |
| --- | --- | --- |
| Half the patience | about 0.45 s, by arithmetic | Gives up every agent that is starved for that long. Not built. |
| Start the restore at the first accusation | hides at most the 0.3 s of a restore | A second path through recovery. Not built. |
| **Ask the kernel** | 0.36 to 0.40 s, measured in namespaces and on real machines | Helps only if the whole machine goes dark. |

A starved or stopped agent's kernel still acknowledges TCP segments, and that of a machine which is gone does not. So when
a ping is unanswered for 0.1 s, the sender looks at `TCP_INFO`. If nothing has been acknowledged either, it tells the
seats. A seat gives its verdict 0.2 s later, provided that

- two machines have said so, which one lossy link does not bring about;
- its own probe is unacknowledged too;
- it has heard from most seats since that probe, so that it is not itself on the small side of a cut;
- nobody has lately been slow to answer. Otherwise both waits grow, as the ordinary ones do.

A machine whose processes are only frozen still gets the full 0.8 s (`protocol/src/detector`).

Of 23 losses in a long run on one host, detection took 0.40 s at the median and 1.53 s at worst. There was no false alarm in
that run, or in 30 undisturbed minutes of the main job on 30 real machines and 2 spares (831c16c, 12 generations).

## A job's first half minute

Slow answers make the detector patient, and that faded by 10 ms a second. A job's start is slow everywhere, so losses soon
after it took up to 3 s to detect. Fading faster would have forgotten the slowness that comes with each checkpoint on a
crowded host. So one slow spell now halves each second, and only slowness that comes again, 4 to 8 s later or more, is
remembered as before (`detector/sluggishness.rs`). What that gives up is the protection of the second spell.

A machine that was cut off 6 s after 64 ranks had started, on a crowded host, was given up after 0.32, 0.38 and 0.37 s;
in runs beside those, without the change, after 1.37, 3.06 and 3.20 s.

One of the simulator's scripts had relied on the slow detection, to cut a machine off before a verdict. Its cut now comes
0.4 s earlier.

## A kernel that only seemed deaf

A link counted as deaf if segments were out and the last acknowledgement was 80 ms old. On a link that has been idle, that
is so after every write, until the delayed acknowledgement comes 40 ms later. An agent that merely stood still could
therefore be given up by the short way, in about a third of its patience. A test on loopback showed the false reading at
once. Some segment must now have been out for 80 ms (`net/src/links/deafness.rs`).

This fits the two false alarms at the start of 16,000 ranks, when agents stood still for seconds, but that run's logs
could not prove it. Agents now log their standstills, and seats whether the kernel answered when they gave a machine up.

## A false alarm when it is dearest

On 70 real machines, the holder that began to serve a lost machine's images stood still for 0.87 s, and was given up. Its own
holder then did the same for 0.67 s. Their kernels answered throughout. With two true losses that made 67 ranks replay, and a stall of 45 s;
both came back, or the job would have ended. Why they stood still was not known then; [see below](#why-agents-stood-still).

More patience for everybody would lengthen the stall for each frozen machine. So only a holder that a recovery needs, or that has a
rank's only copy, gets 2 s more, and only while its kernel answers.

At first the grace was a constant. One script, which needs a burst of quick verdicts, then no longer reached its case, though no promise was broken in it.
So for a while it was a setting, which the older scripts ran without, and which `Machine::start_over` dropped. It is a constant again. That script's faults now
outlast the grace, and with its bug put back 13 of its 300 runs fail. No script has less patience than agents have. Whether the grace prevents such a cascade on real machines has not been shown.

## Why agents stood still

Five agents were pinned to a core each (two shared one), on a host that other work kept busy. A sampler read each event loop's kernel stack and
scheduler figures every 5 ms, and those of the process's runnable threads whenever the loop was blocked. The jobs were `ocean --profile main` on 64 ranks with
one loss, and `relay flood` on 12 with none. There were three causes.

| Cause | How it showed | Remedy |
| --- | --- | --- |
| Priority inversion on the address space | The loop was blocked in `mmap`, for a new thread's stack. A transfer in the idle class had been preempted while the kernel cleared a huge page for its buffer. Each such wait lasts until the transfer is lifted, 100 to 200 ms, and the loop started a thread for every transfer and every sync. | The loop starts no threads (`net/src/worker.rs`). Buffers are faulted in, and a transfer takes its first step, at normal priority. |
| The loop had only its share of the core | A holder serves a restore on a thread for each rank, at the loop's own priority. The loop ran for 6 ms of 89. That share stretches whatever it has to do, for as long as the transfers last. | The loop's niceness is 10 below its threads', where it has the privilege. |
| Whole determinant logs were copied on the loop | Under the flood, two thirds of its time went into rewriting a holder's records: a clone, an encoding and a concatenation of hundreds of megabytes, all into fresh pages. | Clones share their bytes (`protocol/src/rope.rs`), and the disk's thread encodes them. |

| One run each, of about 25 s | Before | After |
| --- | --- | --- |
| `ocean`: spells of over 60 ms without a wait for events; the longest | 15; 163 ms | 2; 74 ms |
| The same, blocked in `mmap` | 7 | 0 |
| Flood: spells; the longest | 61; 1,335 ms | 3; 77 ms |
| Flood: false alarms; rounds done | 1; 1,667 | 0; 3,015 |

A standstill of 0.9 s in a restore did **not** come about on this host, whose network and page faults cost far less. That the first two causes add up to it on
real machines is inferred. An agent now logs each standstill of 0.3 s with how long it ran, waited for a core, and was blocked, which will tell.
I had suspected slow page faults on the loop itself, and a sync there; the first is true only of the flood, and there is no sync.

One more false alarm on real machines, before these remedies, hit a machine that was restoring a lost rank. Its kernel answered and it logged no standstill
of 0.5 s, but a seat with no open link needs several turns of the accused's loop within 0.4 s. The longer wait for holders therefore covers such hosts too.

## A timeout that follows the host's load

1,000 agents on one host needed `--patience 15s`. Slow answers raise the timeout only after the first false alarms, and at most to 3 s. The number of
runnable threads for each core shows the trouble beforehand, so beyond 40 the default grows in proportion (`agent/src/patience.rs`): 500 ranks a core give 10 s. A
real machine of 16 ranks a core stays at 0.8 s. The proportion is fitted to the values that `bench/run scale` had needed, and **has not been tried with 1,000 agents**.

## What it risks

A virtual machine that its host does not run for 0.3 s is now given up, where 0.8 s were needed before. The simulator has
no kernels, so there every second machine seems deaf whenever it is silent: that tests safety, not the rate of false alarms.

## A machine under strain asks for more time

The rule and all these figures are of commit 5ccab066. It was taken over with its simulator test, and not measured again.

On [135 one-core virtual machines](real-step.md) three were falsely given up in three minutes, while system and stolen time filled their cores. One was given up twice, and joined again 3.4 and 3.6 s later.
In other runs a sampler woke every 2 s on each machine. Of 25,000 samples, two came over 0.3 s late, by 0.4 and 1.7 s. System and stolen time had 86% and 57% of those, and over half of only 8% of all samples.

So an agent reads `/proc/stat` five times a second (`agent/src/strain.rs`). After such a sample, of which a twentieth must be stolen, its pongs ask for a grace.
Whoever has heard that does not accuse it sooner. Its two predecessors, which hear first, also tell the seats that they have reached it, which ends others' cases. A refused connection ends the grace, and `--patience` turns it off.
In the simulator, 14 of 14 machines that stand still for 3.7 s are given up without the grace, and none with it.

| Option | Result |
| --- | --- |
| 4 s for all | Would cost 6% of the goodput at a loss every 70 s. |
| 4 s for 2 s after any such sample | 135 machines had no false alarm in 15 minutes, but detection rose from 0.65 to 2.0 s a loss. The grace was on for a third of the time, where we had expected an eighth. |
| **0.8 s more with each such sample, up to 4 s, and 0.2 s less with each other one** | Chosen. By arithmetic detection takes about 1.1 s. |

That commit's rule of two witnesses was left out. It serves the rarer pings of large pools there, which are speed work.
