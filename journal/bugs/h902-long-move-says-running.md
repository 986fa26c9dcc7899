# H902: a job that stood still for a move said `running`

- **Found by** the simulator, with 20 GB a machine and a notice of 30 s every 70 s.
- **How it showed.** The job made no progress for over 30 s, and `status` said that it ran.
- **Cause.** Two ranks halted for a move at 662 s. Their images waited behind repairs and a generation until their machine was taken, at 689 s. Only then
  did the 20 s begin after which a recovery is called a pause. The time for which a rank stands still in a move was not counted at all.
- **Fix.** A roll call now finds halted ranks, and that time counts like a restore's. Moves also [go ahead of those transfers](../notices.md).
- **Test.** `a_job_that_waits_long_for_a_move_says_so`, in the simulator.
