# J6: the Slurm template's data folders are open without mount namespaces

- **Found by** an independent review of the guards.
- **How it shows.** Agents of the Slurm template run without mount namespaces. A job can read etcd's keys in their data folders.
- **Cause,** by reading. The folders lie in `/tmp`, which Landlock alone cannot partly cover.
- **Test.** `tests/bugs/guards/slurm-data-open-without-namespaces.py` is expected to fail.

**Open.**
