# O12: `--auto-restart` failed once the named agents were gone

- **Found by** independent testing of the operator's tools.
- **How it showed.** After `run --pool A --auto-restart` and the loss of A, the restart said that no agent answers.
- **Cause.** It was given the addresses of the launch.
- **Fix.** It also gets [the seats' last addresses](o10-signal-needs-named-agent.md).
- **Test.** `tests/bugs/process/auto-restart-needs-named-agent.py`.
