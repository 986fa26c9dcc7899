# O150: a job outlived the `mpiexec` that a scheduler had stopped

- **Symptom.** After `scancel` or `timeout`, `mpiexec` left with code 75, and its job kept its machines.
- **Cause.** `mpiexec` becomes `holdfast run`, which takes SIGTERM for the shutdown of its computer.
- **Fix.** It passes `--on-sigterm stop`. The launcher then stops the job as `holdfast stop` would, and cancels it if there is no archive or no set within 20 s.
  That leaves it time to end the job before a scheduler's SIGKILL, which by default comes after 30 s. A second SIGTERM is ignored, since `timeout` sends two.
- **Test.** `tests/bugs/operations/stopped-mpiexec-leaves-job.py`
