# J2: a second mount opens private files

- **Found by** an independent review of the guards.
- **How it shows.** The home file system is also mounted at another path. A job can read `~/.ssh`, the pool's secret and hidden folders there.
- **Cause,** by reading. The rules in `sandbox/src/policy.rs` go by path alone.
- **Test.** `tests/bugs/guards/second-mount-opens-secrets.py` is expected to fail.

**Open.**
