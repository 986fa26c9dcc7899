# Pessimistic against causal recording, measured

`logging.md` chose pessimistic recording by argument. This is the measurement, and it goes against that choice for
solvers that read the clock around every exchange.

## The two sides

*Pessimistic* is the gate: bytes leave a machine once its holders have acknowledged the outcomes before them. That is
three trips across the network for each exchange instead of one, or five if a batch is already in flight.

*Causal* is commit 64813ce, under `HOLDFAST_CAUSAL=1`. Bytes leave at once. Ahead of them go all outcomes, the machine's own
and those that it has heard of, which are not known to be held and which that peer has not been told. Holders get a
batch every 5 ms. Output still waits in the gate. **Only this failure-free half was built.** Recovery does not gather
the outcomes, so that commit must not be trusted with a loss, and its cost is a lower bound.

## Figures

`ocean --profile fine`, 3 machines of 8 ranks on 8 cores, 150 steps, from launch to end, on an otherwise idle 32-core AMD
EPYC virtual machine; taken in turn, with one checkpoint saved in each.

| | Runs | Median over untimed |
| --- | --- | --- |
| No clock reads | 4.76, 4.77, 4.37 s | |
| Pessimistic | 6.35, 6.52, 6.28 s | 1.33 |
| Causal | 4.57, 4.95, 4.72 s | 0.99 |

A later series gave pessimistic 1.43 (`message-path.md`). The target is 1.03. Pessimistic misses it; causal meets it, as
far as three noisy runs can say. With three machines, what rides along is small. Larger pools were not measured, and
there it grows with the number of machines heard from within the time that a batch takes.

## Why pessimistic is still the default

It is the one that keeps the promises. For causal logging an inquest must hear every machine that may have a lost
machine's outcomes, which after one allreduce is all of them, and must hand what they have to the holders before any rank
replays. That changes the part of the protocol on which promise 3 rests, and it has not been designed in full or
simulated. Programs that name their sources and leave the clock alone in their inner loops, the main job among them,
pay nothing either way.

## Halfway houses, reasoned about but not built

- *Send the data with the batch, and have the receiver hold back only what it sends on.* The receiver then depends on
  outcomes that may die with the sender, so it must keep them and testify: that is causal recovery already. And in
  back-to-back exchanges its next send still waits three trips.
- *The same, but the receiver delivers only when both holders have told it so.* Safe, and two trips for three, but with
  more messages, when the agent's own time is what is short.
- *Start the batch at the clock read.* The send follows within a microsecond, so nothing is hidden.
- *Several batches in flight.* Three trips at worst instead of five, for more messages and an inquest that must undo
  several.
