# H410: a drained machine does not hear that it has left, if its relay leaves first

- **Found by** a run of all tests, in which [H40](h40-drain-beside-a-dead-link.md)'s script failed. Format 8 has it too.
- **How it showed.** Two of three machines drain, and one reaches the third only through the other. The job moved and went on, but the agent behind the dead link still ran 15 s later.
- **Cause.** Nobody tells a machine that it has left, so it asks. Its relay had left at the same moment and ended, so it had nobody to ask, and still took itself for needed.
- **Fix.** An agent that has left stays while it relays, or has done so within 3 s, and for 5 s at most (`has_drained`, `Routes::is_relaying`).
- **Test.** `tests/bugs/histories/dead-link-holds-up-drain.sh`, which shows the race only now and then.
- **Cost.** The drain of a machine that is a relay ends up to 5 s later.

The script ran 50 to 70 times at once on 32 cores:

| Build | Failures |
| --- | --- |
| 8c2eb46b | 17 of 150 |
| 9a6e0132 | 13 of 260 |
| The relay stays while it carries a connection, for 2 s at most | 2 of 200 |
| For 5 s at most | 4 of 420. The machine that stays closes its link to one that has left, so the relay may carry nothing just then. |
| **And for 3 s after the last one** | 0 of 490 |
