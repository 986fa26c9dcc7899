# I8: an alarm that fell due amid a replay was lost

- **Found by** independent testing of replay and process images.
- **How it showed.** A program that stops its timer and puts it back got no alarm on a restored rank, with code 0.
- **Cause.** A change of the timer took the held signal back, while the old value said that the timer had expired.
- **Fix.** The old value then says that it is about to expire.
- **Test.** `tests/bugs/process/replay-loses-alarm.py`.
- **Left.** The old value is not recorded. A timer that expires between that check and the change can still be lost.
