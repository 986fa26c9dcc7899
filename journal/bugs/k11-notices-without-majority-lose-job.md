# K11: machines that got notices together, without a majority, handed nothing on

- **Found by** independent testing of the core.
- **How it showed.** Replacements stood by for the whole two minutes, and the job was lost.
- **Cause.** Each leaving machine counted its own copy and the other's as lasting. And an agent that could not join exited at once on SIGTERM, even
  with the only hints.
- **Fix.** A machine says whether its copies last (`replica/hints.rs`). Those of a leaving one do not count, and it takes no hints. Its agent stays,
  within the usual limit, while another machine could take a copy that is needed, or is fetching one.
  It first listens for 3 s, since machines that get notices together would each rely on the others.
- **Test.** `tests/bugs/operations/notices-without-majority-lose-job.py`, and `last_copies.rs` of the simulator's tests.
- **Cost.** An agent that cannot join may take some seconds longer to stop.
- **Left.** If the newcomers then get notices together too, they may still exit without having handed their hints on (`notices-to-newcomers-lose-job.py`:
  3 of 6 runs on a loaded machine). The cause is not known. They may not have heard of the later newcomers yet.
  A newcomer takes at most three machines' ranks, whatever its disk.
