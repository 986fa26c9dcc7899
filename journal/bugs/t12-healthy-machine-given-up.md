# T12: on a busy computer, a healthy machine was given up

- **Found by** CI, in `shapes::a_deep_multigrid_…` at commit 5ccab066. The bytes were right; the assertion against false alarms failed.
- **Cause.** An agent that is silent for 0.8 s is given up. A trace of the event loop's system calls through a loss showed one that waits for a disk: the write of its own log.
  In CI all agents log to one disk that dozens of tests sync, and they log most just after a loss. The logs of that run are gone, so this is a cause, and not provably the one.
  Stolen time on a virtual machine is [another](../detection.md#a-machine-under-strain-asks-for-more-time).
- **Fix.** Another thread writes the log (`tracing-appender`).
- **Test.** `tests/bugs/process/blocked-log-silences-agent.py`, which fails at d2729961.
- **Cost.** Beyond 4,096 waiting lines, later ones are dropped. An agent that is killed may lose its last line.
