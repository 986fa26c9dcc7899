# H9: long logs and journals stopped an agent, so healthy machines were given up

**How it showed.** A rank was killed with 4 GiB of log in memory, and its agent stood still for 2 s. A rank with 1.1 GB of determinants was restored, its holders did likewise, and one loss became seven.

**Causes.** The event loop made the checksums of a crashed rank's whole log in one turn. A holder encodes a journal as one packet, and nothing bounded that but the budget of the logs.

**Fixes.** A thread digests any log over 4 MiB, and the crash is reported when it is done (`agent/src/job/crashes.rs`). A machine whose journals have 128 MiB orders a checkpoint, whatever the interval.
A long log that arrives with a rank [is unpacked onto the disk](../log-on-disk.md#long-logs-that-arrive).

**Tests.** `replay/crash-stalls-agent.py` and `replay/long-journal.py` in `tests/bugs`, and `a_rank_with_a_long_log_migrates_…`.

**Cost.** The restore of a crashed rank waits for the digests, as it did. A program that records at the greatest rate, 16 MB a second and rank, is checkpointed every few seconds.

**Attacked** on a heavily loaded host, where `crash-stalls-agent.py` had still failed twice. `ReplayCheck::advance` compared in one turn all that the replay had written since the last,
and so could fall ever further behind a fast writer. It now checks 8 MiB of a stream in a turn. Until it is done the stream is not shared, nothing new of that rank leaves through the agent, and the rank counts as replaying.
The script then held in both of two runs under such a load. It has since held in nine more, three of them at a load of over 100 on 32 cores, and is an ordinary test.

**A rank that cannot be checkpointed** has a journal that only grows. With 1.1 GB an agent stood still for 1.6 s, and a healthy machine was given up.
The bytes of a journal over 256 KiB now go ahead of its packet in frames of their own (`wire/src/transport.rs`), which changes the wire format. The sender
does not copy them, and the receiver does as they come. The start copies them once, not twice. The test is `long_journals_go_ahead_of_their_packet_…`.
`tests/bugs/replay/journal-without-checkpoint.py` then held in its one run, with a longest standstill of 0.6 s.

That standstill was the rank's new machine writing the whole journal to the replay tape in one turn, so a longer journal or a slower machine could still show the bug. The thread that starts processes
now writes it, just before the start (`agent/src/spawner.rs`); other starts on that machine wait meanwhile. The longest standstill fell from 776 ms to under the 300 ms from which one is logged.
The script is now an ordinary test, and also fails if that agent works for half a second in one turn. A journal that goes to disk is encoded by the thread that writes it.

**Attacked** with transfers that lack their first or last frames, which found [X114](x114-cut-transfer-of-a-journal.md). As before, nothing bounds what is kept of an unfinished packet.
But only a peer with the pool's secret can send one, and it is freed when that peer is forgotten.

The script was then run four times on four shared cores, at a load of 50 to 150 on 32. No agent stood still for 300 ms, the receives took 90 to 102 s of the 200 allowed, and the recovery 9 to 18 s of 90. It needs 3.7 GB of disk.
By reading, a rank that is stopped while its tape is being written is safe: tapes are freed only once no start is under way.
