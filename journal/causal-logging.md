# Causal recording of outcomes

`logging.md` chose pessimistic recording by argument: bytes leave a machine once its holders have the outcomes before them.
That is three trips across the network for each exchange instead of one, or five if a batch is in flight. A solver that reads
the clock around every exchange paid 33 to 43% for it, against a target of 3%. So outcomes now travel with the messages.

| Design | Commit |
| --- | --- |
| Pessimistic alone | Any before db5a762 (eb3b74f, for one); or today's with `ALLOWANCES` at 0 in `gate.rs` |
| Causal without recovery, to see whether it was worth it: 0.99 times the untimed run, where pessimistic took 1.33 | 64813ce |
| Causal with recovery, within an allowance | db5a762 |

## The design

**Rumours** (`grapevine.rs`, `hearsay.rs`). Whoever has an outcome, or bytes that depend on one, has every outcome that led to
it and is not held. So ahead of stream data, batches, journals and moving ranks goes all that the machine has heard and that
peer has not been told. A rumour is a stretch of opaque bytes, so passing it on costs a copy. An inquest needs it until its origin's
next says that it is held, or a roll call does; it is kept until it is on disk (`rescue.md`). Batches have no timer: they go at roll calls, or when half the allowance is used.

**The allowance** (`gate.rs`). The machines of a job divide 256 KiB equally (64 KiB before [ranks piggybacked](direct-piggybacks.md)), and a machine may have only its share of unheld
outcomes abroad. Beyond that its bytes wait for its own batch, as they always did. No canvass carries more than that,
no frame or machine has much more than 8 MiB of rumours, held ones included, and nobody ever waits for another machine's holders. A job of more than 128 machines has no allowance.

**The canvass** (`canvass.rs`). After a loss, what each machine has heard from the lost goes up the roll call's tree, and the
chair enters it in the ledger. The inquest decides about the last batch as before, and every holder then adds the same
rumours from the same decree. `rumour_model.rs` finds an orphan without any one of these:

- A machine answers only after it has fenced the lost, and each further loss starts the canvass afresh.
- It answers only once its *own* rumours are held. A recovered outcome may depend on them, and goes into a journal without them.
- Holders are told too, since a batch may depend on a third machine's rumour.

Two more rules are argued, not modelled. A holder that was given up and returns is in no canvass, so it testifies to what it had
heard. And since it may be the only one to have heard something, no inquest that needs a canvass ends while any rank is in doubt.

**The warning.** A machine spreads rumours only after its holders have acknowledged a batch which says that it may, and it
takes that back after two quiet seconds. An inquest whose witnesses were not warned waits for no canvass. So a job that has
recorded nothing lately recovers as it did before.

## Options that lost, on paper

- *Bound what a frame carries, and wait for other machines' outcomes to be held when it is full.* In back-to-back exchanges the
  news that a rumour is held travels no faster than the rumour, and never catches it up. The bound would be met all the time,
  and a machine would wait on a chain of others. An allowance for each origin needs no such news.
- *Have survivors hand rumours to the holders directly.* Each would need links to those holders, and a late frame could leave
  the two with different journals. The ledger gives both the same, for a decree of at most 256 KiB.
- *Deliver only when both holders have told the receiver; start the batch at the clock read; several batches in flight.* Each saves
  one trip at best.

## Figures

One 32-core host, which other work shared; taken in turn, from launch to end. *Pessimistic* is the same commit with no allowance.
The processor time is that of all agents' event loops together, sampled every 0.4 s.

| `fine`, 3 machines of 4 ranks, 120 steps | Seconds | Agents' processor seconds |
| --- | --- | --- |
| No clock reads | 3.58, 2.66, 2.01 | 1.9, 2.0, 1.5 |
| Pessimistic | 8.81, 2.85, 2.81 | 5.5, 3.7, 3.5 |
| Causal | 6.28, 2.14, 2.11 | 2.8, 2.0, 2.1 |

The host was calm only for the last four or five of those runs. In the last round causal took 1.05 times the untimed run, and
pessimistic 1.40. **So the target of 1.03 is not shown to be met**: that needs longer runs on an idle host. A longer series at a
load of several hundred was given up, since equal runs differed by half; its agents took 13 and 16 processor seconds untimed, 33
and 40 pessimistic, and 23 causal.

| `main --timers on`, 8 machines of 16 ranks, 12 steps | Seconds | Agents' processor seconds |
| --- | --- | --- |
| No clock reads | 6.95, 11.78, 7.39 | 2.5, 3.3, 2.5 |
| Pessimistic | 7.03, 7.27 | 3.6, 3.9 |
| Causal | 6.51, 6.91 | 2.7, 3.0 |

Recovery, with timers, on 6 machines of an overloaded host that lost one every 10 s: from `lost` to the first `replaced`, the first
six losses took 140, 36, 60, 276, 414 and 68 ms, and under pessimistic recording 70, 67, 74, 286, 145 and 128 ms. That does not separate
them. Both runs then filled the disk, and neither was finished.

## How it was tested

`Scenario::chatty` (`--chatty`) has ranks that record in every round, and two to five faults among neighbours within 100 ms.
In 55% of its seeds a holder learns an outcome from an inquest; in the usual mix, 3% do.

| Planted bug | Caught by, of 500 chatty seeds | Of 5,000 usual ones |
| --- | --- | --- |
| No rumours | 279 | 73 |
| Holders are not warned | 260 | 56 |
| Answers to the canvass are lost | 19 | 2 |
| Nothing is passed on at second hand | 15 | 4 |
| Outcomes count as held when sent | 13 | 19 |

Two bugs planted by hand went **unnoticed** in 10,000 chatty seeds: not telling holders, and not telling the machine that a
rank moves to. Nearly always some neighbour has heard as well. The model covers the first; the second rests on argument.

The chatty seeds found no fault in the rumours, but two in rescues, which took survivors back in about one seed in 10,000: a rank
that crashed with no live holder lost its journal, and a rank that was lost before it had started was taken to lack outcomes. Each
has a script in `rescues.rs`. With those fixed, 70,000 chatty and 100,000 usual seeds were clean.

With real processes, `a_restored_rank_repeats_the_wildcards_probes_and_clocks_that_survivors_saw` passes, and fails with "not
deterministic" when inquests are made to skip the canvass.

## Limits

These were the limits until [a job could turn to syncing](syncing.md).

- Each rumour reaches every machine of a job that exchanges steadily, so the bytes on a link grow with the job up to those bounds.
- A job of more than 128 machines pays the pessimistic price. I had guessed that shares which shrink with the job would see to that.
  But at 1,000 machines single entries still fitted, each reached everybody, and handling them took a quarter of the agents' time. The
  128 is a guess between that and the 8 machines above; nothing between them was measured.
- A canvass needs every machine of the job. If a second has died unnoticed, the first one's ranks wait for that verdict too.
