# K1: the last copy of a rank that made no MPI call was not repaired

- **Found by** independent testing of saved work and membership.
- **How it showed.** Both holders of a rank were destroyed amid a long step. Nothing was copied, with six machines free, and the loss of
  the rank's own machine then lost the job.
- **Cause.** A rank without holders was repaired only by a fresh snapshot, and a snapshot takes an MPI call.
- **Fix.** Repair needs nothing from the rank. While it has no fresh snapshot, new holders fetch the saved checkpoint from its machine's
  own copy, or from the machine that it has just left. Those copies also take their turn when a holder's cannot be fetched.
  A paused rank is let run to a snapshot only if there is no such copy, which also ends the failure of seed 7 with `merges_sends` off.
- **Tests.** `tests/bugs/operations/busy-rank-is-never-repaired.py`. In the simulator, `Fault::LongStep` and the tests
  `own_copies::*_can_take_no_snapshot`.
- **Cost.** A transfer that is begun and given up when a fresh snapshot comes soon.
- **Tried in vain.** Never asking for a fresh snapshot while there is an own copy. That passes the script, but fails
  `races::a_rank_outlives_both_of_its_holders`, and would rest on one copy that nobody has read since it was written.
