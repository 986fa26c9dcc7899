# I10: an alarm at an OpenMP barrier replays late

- **Found by** independent testing of replay and process images.
- **How it showed.** One lost rank ended the job as not deterministic.
- **Cause,** not confirmed by a change. `release_between_points` replays a timer's signal in a wait only once the real timer has expired too.
- **Open.** `tests/bugs/process/alarm-in-barrier-replays-late.py` shows it. No fix has been tried. Without that condition an earlier wait at the same position would be cut short, and a short barrier still be missed.
