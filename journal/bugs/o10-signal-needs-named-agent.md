# O10: a signal was lost once the named agents were gone

- **Found by** independent testing of the operator's tools.
- **How it showed.** After `run --pool A` and the loss of A, the launcher's SIGUSR1 reached no rank.
- **Cause.** The relay first looked at the pool when a signal came, through the addresses of the launch.
- **Fix.** The session keeps a list of the seats' addresses current. The relay asks those too, as does the fetch of a job's description.
- **Test.** `tests/bugs/process/signal-needs-named-agent.py`.
- **Still open.** `holdfast keep-locks` asks only the named agents, and lets its locks go ten minutes after the last has gone. `attach` then refuses.
