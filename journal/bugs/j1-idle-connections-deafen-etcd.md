# J1: idle connections leave etcd's peer ports deaf

- **Found by** an independent review of the guards.
- **How it shows.** A stranger opens thousands of idle connections to a coordinator. Its peer port stays deaf, so later losses can cost the majority.
- **Cause,** by reading. `coordinators/src/seat/process.rs` exposes etcd directly, whose listener seems to end at `EMFILE`.
- **Test.** `tests/bugs/guards/idle-connections-deafen-etcd.py` is expected to fail.

**Open.**
