# O105: a job that awaits a paused child says `running`

- **Found by** independent testing of the operator's tools.
- **How it shows.** A machine was paused amid a child, and the rank replayed under another agent of the same computer. The job stood still for over 40 s.
- **Cause,** from reading the code. `have_ended` counts 100 scans of `/proc`, however long they take, and the wait is not reported.
- **Open.** It shows only on a busy computer. `tests/bugs/operations/replay-awaits-paused-child-silently.py` is expected to fail.
