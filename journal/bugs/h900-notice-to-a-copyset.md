# H900: a notice to three machines that hold for each other lost their ranks

- **Found by** a stress test of the main job, on slow links.
- **How it showed.** Three machines got SIGTERM, and went 30 s later. Each link could carry its machine's state in 14 s, but up to six ranks were gone for good, against P11.
- **Cause.** Each machine sent its ranks, two repairs of each, and a generation, all at once. Nothing was complete when it went.
- **Fix.** One copy of each such rank goes first, and counts by itself. An agent that is needed stays until its deadline. See [the note](../notices.md), which also has the limits.
- **Tests.** `tests/bugs/operations/notice-to-a-copyset.py` and `agent-stays-until-its-deadline.py`; `notices.rs` among the simulator's tests.
