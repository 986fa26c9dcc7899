# H9: long logs and journals stopped an agent, so healthy machines were given up

**How it showed.** A rank was killed with 4 GiB of log in memory, and its agent stood still for 2 s. A rank with 1.1 GB of determinants was restored, its holders did likewise, and one loss became seven.

**Causes.** The event loop made the checksums of a crashed rank's whole log in one turn. A holder encodes a journal as one packet, and nothing bounded that but the budget of the logs.

**Fixes.** A thread digests any log over 4 MiB, and the crash is reported when it is done (`agent/src/job/crashes.rs`). A machine whose journals have 128 MiB orders a checkpoint, whatever the interval.
A long log that arrives with a rank [is unpacked onto the disk](log-on-disk.md#long-logs-that-arrive).

**Tests.** `replay/crash-stalls-agent.py` and `replay/long-journal.py` in `tests/bugs`, and `a_rank_with_a_long_log_migrates_…`.

**Cost.** The restore of a crashed rank waits for the digests, as it did. A program that records at the greatest rate, 16 MB a second and rank, is checkpointed every few seconds.

**Attacked** on a heavily loaded host, where `crash-stalls-agent.py` had still failed twice. `ReplayCheck::advance` compared in one turn all that the replay had written since the last,
and so could fall ever further behind a fast writer. It now checks 8 MiB of a stream in a turn. Until it is done the stream is not shared, nothing new of that rank leaves through the agent, and the rank counts as replaying.
The script then held in both of two runs under such a load. It has since held in nine more, three of them at a load of over 100 on 32 cores, and is an ordinary test.

**What remains.** The journal of a rank that cannot be checkpointed still grows, and is still handled at once: as it is encoded (`wire/src/transport.rs`), put together and decoded, and
copied twice for the start (`share/arrivals.rs`, `agent/src/job/processes.rs`). Each of those would have to go in steps, or to a thread.
`tests/bugs/replay/journal-without-checkpoint.py` is expected to fail: an agent stood still for 1.5 s, and a healthy machine was given up.
