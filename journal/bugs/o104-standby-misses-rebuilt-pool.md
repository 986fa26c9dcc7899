# O104: a standby missed a rebuilt pool

- **Found by** independent testing of the operator's tools.
- **How it showed.** All coordinators were destroyed, and the pool rebuilt on other members. The standby never took over.
- **Cause.** It asked only the named agents and the old seats.
- **Fix.** If none of those answers, it asks 16 members at random. So does the keeper of locks.
- **Test.** `tests/bugs/operations/standby-misses-rebuilt-pool.py`.
- **Cost.** Those requests, while no seat answers.
