# Generations in memory on real processes

**The problem.** [Generations in memory](generations-in-memory.md) existed in the protocol and the simulator. A simulated rank can be stopped between any two steps, does nothing that a replay
refuses, and has no children's files to archive. A real one needed a rule for each. [The blob store's part](copies-in-memory.md) has a note of its own.

## Stopping a second run

The agent gives the process a tape with the ends of its gaps (`Ticket::stops_at`). The write that reaches the last of them never returns (`rank/src/second_run.rs`). It keeps the runtime, so no
other thread gets to send, record or use a file either, and it blocks its signals. The message path pays one test of an empty map.

| Option | Verdict |
| --- | --- |
| The agent stops the process when it sees the logs' ends | Too late by a poll. The rank may by then have passed its parked self, and made an outcome. |
| The list as mail | Mail is read once. A first process that passes its place on by `exec` would lose it. |
| The list in the ticket | That is read into 8 KiB, at many calls, and a rank may have thousands of peers. |
| Stop at the very byte | Not needed. A gap may end amid a message, since its receiver was captured there, but the parked rank has written all of that message. So the direct path needs no case either. |

## What a second run must not meet

A replay refuses some acts: a word on a network socket, a child without a transcript, a file that was mapped for writing. Others it repeats safely only because it runs to its end.
A mapped file is emptied and filled again, and a second run that stopped in between would leave it half filled, with no error.

**The rule: no checkpoint from after such an act is committed in memory.** The act adds a *demand* that the rank does not wait for (`shm/src/demands.rs`). While one is unmet, the rank's answer
to the roll call asks for the disks, and the root calls off any generation in memory. The snapshots are used for one on the disks. A gap ends before some checkpoint in memory, so no second run reaches an act.

That also settles the demands that a rank does wait for: a checkpoint in memory never has an unmet one, and a parked image carries its own as a migrating one does.

The acts are found at three places that all of them pass already: a warning to the user (`Files::report`), a record that stops replays (`unrecorded.rs`), and any news of children to the launcher.
That takes in some that are harmless, such as a child with a transcript. The price is a generation on the disks, as without the option.

| Option | Verdict |
| --- | --- |
| The rank is saved alone, as for a demand that it waits for | That takes its whole log along, and a deferred replay if it has a gap. |
| Unpark a rank whose second run is refused | The receiver that asked for the gap would still wait for ever. |

**Not covered:** calls without libc to the job's files, which only a replay's supervisor judges. A second run that makes one stops the job, as any replay does.

## Archives

A set must not fall between a rank's snapshot and the start of its child (`launcher/src/child_starts.rs`). The launcher took a commit's snapshots to be the latest, and a save from memory has earlier ones.
It now follows commits of both kinds, and notes the newest generation that some start follows. No set is made of that one or of any before it.
Alone, that would never archive a job that starts children often. But a start also asks for the disks, by the rule above, so such a job is archived as before.

My first plan was to bar the next two commits after a start. That counts on there being only one save and one draft under way, which the protocol need not keep to.
It soon changed: a rank may now stand by an older checkpoint, and keep its snapshot for the next generation. So a start that follows a commit in memory bars the one after it too.

## How it was checked

| Check | Found |
| --- | --- |
| `tests/system/in_memory.rs`: a restore from memory against stock MPICH's bytes; deferred replays with files, wildcards and clocks, on the direct path and off it; restarts from an archive | The right bytes |
| The same with the rule of demands taken out | The job halts in its second run, at the datagram |
| `tests/bugs/power/cuts-amid-gaps.py`: three real power cuts, each after a restore from memory | The right bytes, through three deferred replays |
| `history.py --flags "--checkpoint-in-memory --checkpoint-every 4s"`: five workloads, 44 faults, before ranks could stand by | Every promise held. No rank was parked, since saves were so frequent. |

No real test shows that the stop is exact. The agent ends a second run soon after it anyway, and only the simulator's `SecondRunGoesOn` is caught for going on.
**That is far from what turning it on by default takes.**

## What it gains

**Little at first, and the aim of 0.50 is missed;** [a later note](memory-under-losses.md) has today's figures. The job has 12 machines of two ranks of 64 MB, on links of 80 Mbit/s, and loses one every 70 s. So a machine's state takes 13 s to cross its link, which is
twice the real case. Each figure is one run of four losses, on four cores of a busy host. The same machines were lost in each.

| `--checkpoint-every 55s` | Goodput | Restores | Replays | Saves |
| --- | --- | --- | --- | --- |
| Without | 0.20 | 16 to 24 s | 10 to 45 s | 32 to 147 s each |
| With `--checkpoint-in-memory` | 0.25 | 15 to 17 s, and one of 52 | 14 and 29 s; two had not ended | Only the first |

- **Generations were 36 to 60 s apart,** since each took about 15 s and they keep twice that distance. Replays were so hardly shorter than without.
- **Repairs starve.** Generations go before them on every link. The third loss took a rank's other holder 70 s after the first, and its repair had not ended. Two ranks then went alone, with all of their logs.
  That probably is what held the one restore up for 52 s, whose keeper was their machine. This is read from the events alone.
- **No later save was committed** in 280 s.

With the option and no `--checkpoint-every`, one run on a still busier host gave 0.19. Its first save came after 5 s and took under half a second, so the ranks probably had yet to grow. Ranks expect the next within a multiple of
that time, and many then went alone. Nothing went to memory before 209 s. That patience should follow the images' sizes.

The profile `large` on four cores has one triple, which every loss strikes. With the option, a job of three ranks of 200 MB outlived 21 losses in 190 s, against 35 s of work. Its first save came after 154 s,
and until 90 s every loss replayed from the program's start. That shape says nothing of 2,000 machines, and was not run without the option.

## What failed

- Refusing the option under `--protect none` broke every comparison with an unprotected run that passes on the same options. It is now a notice, as for `--go-back`.
