# G1: a job reaches any local pool that its user starts later

- **Found by** independent testing of the guards.
- **How it shows.** A rank's child reads the later pool's secret, checkpoints and undo log, and writes in its data folders.
- **Cause.** `Policy::own_paths` covers only the `holdfast-pool-*` and `.holdfast-*` that exist as the sandbox is made.
- **Open.** Nothing has been tried. Local pools could lie in one folder for each user that is always covered.
- **Test.** `tests/bugs/security/later-jobs-pool-and-records-open.py` is expected to fail.
