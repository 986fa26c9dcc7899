# K11: machines that got notices together, without a majority, handed nothing on

- **Found by** independent testing of the core.
- **How it showed.** Replacements stood by for the whole two minutes, and the job was lost.
- **Cause.** Each leaving machine counted its own copy and the other's as lasting. And an agent that could not join exited at once on SIGTERM, even
  with the only hints.
- **Fix.** A machine says whether its copies last (`replica/hints.rs`). Those of a leaving one do not count, and it takes no hints. Its agent stays,
  within the usual limit, while another machine could take a copy that is needed, or is fetching one.
  It first listens for 3 s, since machines that get notices together would each rely on the others.
- **Test.** `tests/bugs/operations/notices-without-majority-lose-job.py`, and `last_copies.rs` of the simulator's tests.

## Notices to the newcomers

- **How it showed.** If the newcomers then got notices together too, they could exit with the only hints: 3 of 6 runs on a loaded machine.
- **Cause.** An agent stayed only while it heard of a taker with room. So it left at once if the takers came later, were silent for 3 s, or had their quotas of three
  machines' ranks; and when the majority returned, before the pool counted its hints. Which of these struck in those runs is not known: four more runs passed.
- **Fix.** It stays until a lasting machine says that it has each rank durably, or a majority shows that the rank needs no hint. A hint that would otherwise be lost may exceed
  the quota. By reading, a newcomer whose only hint had half arrived also took no more; that is mended, and has no test.
- **Tests.** `notices-to-newcomers-lose-job.py`, `notices-precede-the-replacement.sh`, `notices-precede-the-rebuilding.sh`, and four in `last_copies.rs`.
- **Cost.** Without a majority, an agent that has a job's copies takes at least 3 s to stop, and 120 s if nobody takes them.
- **Rejected.** No quota at all. Hints could then take the room of the checkpoint that must be saved before they are deleted.
