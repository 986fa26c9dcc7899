# O103: a restart on a local pool paused for good

- **Found by** independent testing of the operator's tools.
- **How it showed.** The job had `--min-machines 4`, and the pool three.
- **Cause.** The restart kept that number.
- **Fix.** On a local pool it is lowered to the size of that.
- **Test.** `tests/bugs/operations/local-restart-awaits-min-machines.py`.
- **Cost.** None.
