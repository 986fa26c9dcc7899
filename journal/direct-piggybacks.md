# Piggybacks on the direct path

**Decision.** Ranks carry piggybacks themselves. They are the same entries that the agents carry, at the same offsets of the same per-machine text,
and pass through a ring in the machine's shared memory (`protocol/src/shared_piggybacks.rs`). Clocks stay exact, wildcards and polls gain alike, and
recovery is unchanged: it reads what the agents have heard, and they have read the ring by then.

## The problem

A message that followed a new determinant [went through the agents](direct-path.md). Models read the clock around every exchange, so the direct path
did nothing for them: `fine` took 1.47 times MPICH's time, and 1.07 without its clock readings.

## Options

| Option | Verdict |
| --- | --- |
| A clock that ticks every 10 ms | 1.11, [measured before](direct-path.md#clock-readings). Most timed intervals would read zero. |
| Readings from values that are replicated ahead | By argument. Such a value cannot depend on how long the exchange took, so every timer would be a forecast. Falling back to a real reading when the forecast is off is itself a determinant, and exchanges vary more than any tolerance. |
| Let clock readings pass, and check the replay afterwards | By argument. The check can only tell that the job is lost. A model that reduces its timers would lose it at the first failure. |
| Piggyback for one hop, or until three machines have it | By argument. Two neighbours that fail together, or a power cut to a copyset, would leave an orphan. |
| **Ranks piggyback all that the agents would** | Chosen. `fine` takes 1.12 times MPICH's time, and the clock costs it 5% ([all runs](rank-a-core.md)). |

## The design

- **Before a rank writes to any stream,** local ones too, it appends what it has recorded since its last write. **Before it looks at a direct record** it appends
  what is new in that record's piggyback. The agent appends what it hears. So every prefix of the ring is closed under causal dependence, and no cut is needed.
- **A direct record carries** what has been appended since the last message on its connection, less what came from the receiver's machine. That is about 30 bytes
  for each rank of the other machines and each exchange.
- **The agent reads the ring** before it sends anything, and when a rank calls because half of the allowance or of the ring is used. Its ranks' entries go into their
  determinant logs, and so into the next batch. The allowances of a job now add up to 256 KiB, not 64, so with 3 x 8 ranks that is about every 200 exchanges.
- **Whatever cannot be appended raises the old count,** and so sends the next message of every stream through the agent. A rank that cannot append its own
  determinants also closes the ring to the others, until the agent has collected them in the usual way.

## Why it is safe

The rule of [causal logging](causal-logging.md) is that whoever has bytes has all the unstable determinants that led to them. What the gate does for it, the agent now does beforehand.

| The gate | With the ring |
| --- | --- |
| Lets determinants travel only if the replicas are warned and no earlier one is still waiting, for them or after an overflow for the disks | The ring is open to ranks only then, and the warning is not withdrawn while it is. |
| Keeps to the allowance and the retention | The agent publishes the offset up to which ranks may append. |
| Stamps determinants, and each frame says below which stamp it depends | The ring is open for one stamp. The machine counts itself as depending on that stamp first, and the count makes one message of each stream go through the agents to say so. Output and rescues go by those stamps. |
| Collects before it answers a roll call, takes a later stamp, or follows a new layout | It closes the ring first, and reads it to the end. |
| Fences a failed machine before it answers the canvass | It closes the connections, revokes the lock, and reads the ring. A rank checks its connection under the lock, and commits by a compare-and-swap that fails after a revocation. |

A record is not visible, even to a probe, before its piggyback is appended. Otherwise a wildcard could match a message that its sender's replay never sends.

A rank may be stopped or killed while it has the lock. Its append then has no effect, since only moving the tail commits it. Nobody waits for the lock
for more than some microseconds: senders leave the message to the agent, and receivers get the agent's resend. The agent frees the lock once the process is dead.

## How it was tested

The simulator's ranks run the same ring, at 4 KiB so that it fills and comes round. `--timed` is `--direct` with a clock reading in most rounds, and in 57% of its seeds ranks
piggyback. Leaving the piggybacks out is caught in 13 of 300 seeds. Its steps are atomic, so races for the lock have unit tests with threads.

Of 6,000 `--timed` seeds one failed, and I took it for a lost checkpoint. It was my bug: after an overflow the ring opened at the next stamp, before the dropped determinants
were stable, and those who heard of the new ones forgot the old. It now waits, and [has a script](simulator.md).

On real processes every message of a ring depends on a clock reading, the ranks' own sockets must carry them, and two of the three senders are destroyed at once
(`tests/system/direct.rs`).

## Limits

Every determinant reaches every rank that has a connection, so a piggyback grows with the job: about 0.5 KB for 24 ranks that time each exchange. One of over 64 KiB is left to the agents.
A job that [syncs its determinants](syncing.md), as any of over 128 machines does, still sends whatever follows a clock reading through the agents.
