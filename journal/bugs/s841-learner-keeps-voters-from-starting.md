# S841: sound disks, and no majority

- **Found by** the check of recorded jobs against the promises.
- **How it showed.** A seat drained. A quarter of a second later it and two more restarted, and the pool never resumed: 6 of 37 tries.
- **Cause.** The successor was still a learner. `Resumption::turn` counted both it and the outgoing voter, and so chose three shorter logs of six to start. Those would have been a quorum by themselves, so none was let start.
- **Fix.** No more shorter logs start than a longest one needs for its quorum, and steady voters come first.
- **Tests.** `tests/bugs/histories/seats-restart-beside-a-learner.py`, and a unit test. The simulator has one set of voters for all disks.
- **Cost.** A seat's answer carries its quorum, in format 4.
