# M22: a crash in a job without protection hung it

A crash is reported once the batch with the rank's last outcomes is held. Under `--protect none` no batch is ever sent, so the job waited for good, and said nothing.
Such a job no longer waits for one. `tests/bugs/replay/core-dump.py` shows it. It costs nothing.
