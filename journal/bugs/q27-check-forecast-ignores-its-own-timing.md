# Q27: `check` forecasts a goodput that its own timing rules out

- **Found by** independent testing with users' programs.
- **How it shows.** Protection slows the program much. `check` says so, and still forecasts a goodput near 1.
- **Cause,** by reading. `outlook` in `cli/src/commands/plan/mod.rs` is not given the measured slowdown.
- **Test.** `tests/bugs/operations/check-forecast-ignores-its-own-timing.py` is expected to fail.

**Open.**
