# Dead links, long cuts, and jobs that stand still

## The problem

Promise 7 says that only its program or its user ends a job, and that a job without progress says why. Runs of unseen programs broke it in three ways.

| Fault | What happened | Why |
| --- | --- | --- |
| A rank's machine and both holders are cut off for 60 s | The job was ended after 45 s | That was the default of `--wait-for-copies` |
| Two machines lose only each other | One was given up and taken back over and over | The detector evicted one end. It rejoined under a new id, and was given the same neighbours |
| The launcher and one worker lose only each other | The job hung, and said `running` | Nobody watched that link |

## Options for a dead link

| Option | Covers | Against it |
| --- | --- | --- |
| Evict one end (until now) | Links between agents, if the pool can do without that end | A replay each time. In our test one machine was given up 15 times; in a pool that needs all three machines nothing was printed for 90 s |
| Keep dead links in the cluster state, and place ranks round them | Ranks and holders | No placement avoids the launcher, or an all-to-all. Both trees would need rules of their own. Not built |
| Forward packets in the protocol | All frames | Needs sequence numbers on the hot path to keep order when the way changes, and leaves out checkpoint transfers. Not built |
| **Relay the TCP connection** | Everything on the agents' port that two machines need: messages, determinants, both trees, transfers, the launcher | The simulator has only a model of it. etcd's own connections are not relayed |

## The decision

A link that stalls dials again, as before. If that dial is not answered, it also dials through a peer that it hears directly, drawn at random (`net/src/relay.rs`,
`links/dialer.rs`). The relay copies bytes, and may itself use a relay, up to three in a row. The two ends shake hands and encrypt as always, and the link
resumes at its offsets, so the protocol notices only a delay: by the timeouts about 1.3 s, or 4 s where a proxy acknowledges and drops the bytes. A relayed link
tries the direct way again after 4 s, and later each time. The launcher warns once for each such link.

A seat used to give up any accused machine that it could not reach itself, so two dead links were enough to evict. Now a seat that reaches the accused
tells the others, as in SWIM's indirect probe. A refused connection counts only once a relay is refused too, since it may be a firewall.

etcd needs no relay. A member that cannot reach the leader stops serving, and its agent follows the log by gossip like any other.

What cannot be routed round is reported. A machine that has waited 8 s for a peer, for its disk or for the launcher enters that in the cluster log
(`machine/stalls.rs`), and `status` and the launcher then say `paused` with that reason. No rank is stopped for it.

## Where a job ends

| Place | Cause | Now |
| --- | --- | --- |
| No copy of a rank | A cut, as often as a loss | Pauses. Ends only after a `--wait-for-copies` that the user gave |
| A loss in a pool of fewer than three | The same | The same |
| A halt while one of the three is still away | It may bring what is missing | The launcher stays, unless the user gave a limit |
| No machine can run the program | The user's, at launch | Ends only if no rank has been lost, restored or moved |
| A loss under `--protect none`; `cancel`; a closed stdout | The user's | Ends |
| A replay that differs; the same crash three times, or the same kill ten times | The program's | Ends |
| Every disk that came back is older than the output | Every copy of some data is gone | [Pauses](old-disks.md) |
| A halt in a local pool | The same, and nobody can attach | Ends |

## Wrong guesses

- *With relays, nothing need replace the eviction of one end.* It had also removed a machine that is heard and hears nobody, which accuses all and is accused by none.
  The test of `chaos` found that: the job paused for as long as the fault lasted. Whoever gets an accusation now pings the accuser, and counts it as silent
  once it has gone on accusing for 6 s without answering.
- *A deaf machine's accusations reach a seat.* Its view is as old as its deafness, so the one seat that it still knows may be the accused, and whom else it accuses
  may have gone. So the accused is sent the accusation too, and one against a departed machine counts.
- *Only the seats in the cluster state can enter a proposal.* A draining machine gives its seat up at once, but keeps its vote until the others can do without it.
  If the one that stays cannot reach etcd's leader, only draining machines are in touch with the majority, and the job stood still for good while `status` said
  `running`. Accusations now go to those too, and so does a proposal that has to be repeated.
- *A dead link shows in the kernel.* Not behind a proxy, such as the one that `chaos` uses. A dial that no agent greets is relayed too.
- *Only a job's own machines can hold it up.* The simulator's new checker found recoveries that waited, in silence, for the stalled disk of a machine that had just rejoined; and pools of
  two that waited for a full disk.

## The checker

`sim/src/check/progress.rs` asks `status` and the launcher once a second. Either may say `running` 30 times between two steps forward, and a replay is no step. One seed
in six with three machines or more has links that stay dead, which the operator repairs only if no way round or no majority is left. One in 24 has a cut of a copyset, an absent launcher, a deaf machine or
a stalled disk for 35 to 80 s. Two planted bugs, no relays and no reports, are caught.
