# Caching a machine's internal messages

**The problem.** A lost machine's 16 ranks replay on as many machines, to use their cores. Messages from survivors come from logs
at once. But what the 16 sent each other was lost with them and must be made again, and each small exchange, which was a
copy in memory, is now a round trip. On 64 real machines a replayed step took 100 to 120 ms, a fifteenth of a live one.

## Options

| Option | A replayed step | Verdict |
| --- | --- | --- |
| Make every message again | 100 to 120 ms | As before. |
| Replay on one machine | Not built | No round trips, and no speed. |
| Replicate all internal messages | Not built | The halos would cross the network in every step, to save time in a few. |
| **Replicate only those up to 4 KiB** (183a757) | 66 to 115 ms | Chosen: 15 to 25% faster, though the runs are noisy. |

A machine copies such messages to one replica of their receiver, in batches, once the determinants behind them are stable. A restored
receiver takes them from there, and its sender compares checksums with what it makes again. The cache is never needed: any
part may be missing. It [goes on after a move](replay-waits.md).

## What failed

- I expected more. Each step still waits for its large halos, and for the slowest of 16 hosts.
- A machine that was a replica of its own ranks cached their messages in its own memory, where they are of no use. The simulator's fence
  checker found that, in 3 seeds of 320,000, as bytes that it had never seen arrive.
