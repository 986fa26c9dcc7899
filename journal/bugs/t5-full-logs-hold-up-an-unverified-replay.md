# T5: full logs held up an unverified replay for good

- **Found by** a run of 496,500 fresh seeds: 1303024627 and 1303029532, with `--ordered`.
- **How it showed.** After a disk recovery from synced logs, the job made no progress and said `running`. It was not tried on real processes.
- **Cause.** Ranks waited for room in their logs before the replay was over. The limit was not raised while a generation was being sealed, and
  nothing is sealed until such a replay is over.
- **Fix.** A generation is not waited for while the job is unverified (`channel/quota.rs`).
- **Also.** K2, K3 and this all said `running`, each for a wait that was on no list. So a job now says `paused` whenever no rank has computed
  or sent for 20 s amid a restore or replay (`round/stuck_replay.rs`). A rank that hangs outside MPI still passes for one that computes.
- **Tests.** `found::full_logs_get_more_room_while_an_unverified_replay_holds_a_generation_up` and
  `large_ranks::a_job_that_waits_long_for_a_restore_says_so`.
- **Cost.** A restore that takes over 20 s shows as a pause, with two log entries.
