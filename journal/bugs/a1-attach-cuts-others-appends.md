# A1: `attach` cut off what others had appended

- **Found by** independent testing of the operator's tools, and of files.
- **How it showed.** Another job's 100 synced lines were gone from a common log, with code 0.
- **Cause.** A successor cut a file back to its size before the uncommitted appends, whoever had written the rest.
- **Fix.** Nothing is cut. A launcher records where each run of a rank's appends begins, and its length. The successor is fed those appends again, and looks for their bytes from there on.
  It writes those that it finds over themselves, which mends a power cut's zeros, completes a torn last one, and appends the rest (`files/src/service/appends.rs`).
  A commit now comes before any other change to such a file. Appends beside a child or a command need no case of their own any more, and no `--force`.
- **Tests.** `tests/bugs/operations/attach-cuts-others-appends.py`, and `appends_in_doubt_are_made_once_and_no_other_byte_goes`.
- **Cost.** One more sync where a rank overwrites or truncates a file that it has just appended to. The diary's encoding has changed; no job outlives its release.
- **Not chosen.** A record for each append costs a sync each. Cutting after a check of the bytes still races with the other writer.
- **The rest of it.** Another program's equal bytes passed for the job's, and a name that another had removed was made again. Both now need [a proof](../proof-or-refusal.md), or `attach` refuses.
  So it does if another program has appended after a torn write. The tests are `attach-makes-removed-name-again.py` and `a_name_that_another_program_has_removed_is_not_made_again`.
- **The call under way.** Another program that did exactly the same as a call in doubt was still taken for the job. That call now needs [a witness of its own](../proof-or-refusal.md#the-call-that-was-under-way).
  The tests are `attach-takes-others-append-for-own.py`, `attach-takes-others-lock-for-own.py`, and the last three in `handover/tests.rs`.
- **A wrong guess.** This note first claimed that no record could close either after a power cut. An independent check found that true for appends only, and only where the file shows no other writer.
