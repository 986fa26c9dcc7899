# O10: a signal was lost once the named agents were gone

- **Found by** independent testing of the operator's tools.
- **How it showed.** After `run --pool A` and the loss of A, the launcher's SIGUSR1 reached no rank.
- **Cause.** The relay first looked at the pool when a signal came, through the addresses of the launch.
- **Fix.** The session keeps a list of the seats' addresses current. The relay asks those too, as does the fetch of a job's description.
- **Test.** `tests/bugs/process/signal-needs-named-agent.py`.
- **Second fix.** `holdfast keep-locks` asked only the named agents too. It now follows the pool from its start, and so knows the seats (`tests/bugs/operations/keeper-needs-named-agent.py`). That costs one request a second.
