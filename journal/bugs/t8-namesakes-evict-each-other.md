# T8: two machines with one name and copies of one disk kept evicting each other

- **Found by** independent testing of saved work and membership.
- **How it showed.** A machine was cut off and replaced from a snapshot. Once its link returned, there were five losses in 15 s.
- **Cause.** A live namesake with the same disk was always taken for this machine before a restart, and so was displaced.
- **Fix.** An agent that rejoins has held its folder all the time, so any other live machine with that disk has a copy. It then waits, and
  joins with a new disk after about 20 s, as one with another name does.
- **Test.** `tests/bugs/operations/namesakes-evict-each-other.py`.
- **Cost.** None.
- **Rejected.** Ignoring names altogether. A pool's only coordinator that restarts at a new address would take its own disk for a copy.
