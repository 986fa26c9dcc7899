# O105: a job that awaits a paused child says `running`

- **Found by** independent testing of the operator's tools.
- **How it shows.** A machine was paused amid a child, and the rank replayed under another agent of the same computer. The job stood still for over 40 s.
- **Cause,** from reading the code. `have_ended` counts 100 scans of `/proc`, however long they take, and the wait is not reported.
- **Open.** It shows only on a busy computer. `tests/bugs/operations/replay-awaits-paused-child-silently.py` is expected to fail.
- **Narrowed.** No scan begins after 10 s. In one run each, under different loads, the stall was 14 s, and 28 s before; the script showed the bug in neither. The wait is still not reported.
