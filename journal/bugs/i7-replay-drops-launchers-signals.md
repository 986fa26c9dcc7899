# I7: a replaying rank gets one of the launcher's three signals

- **Found by** independent testing of replay and process images.
- **How it showed.** Ranks disagreed on the count, with code 0.
- **Cause,** not confirmed by a change. `hold` keeps one bit for each signal, and the relay only the last stamp.
- **Open.** `tests/bugs/process/replay-drops-launchers-signals.py` shows it. No fix has been tried. Both need a queue of stamps, and a release must wait for the handler of the one before.
