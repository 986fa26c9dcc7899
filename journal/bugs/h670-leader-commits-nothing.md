# H670: a leader that committed nothing stopped the pool, whose jobs said `running`

**How it showed.** The machine of etcd's leader dropped the large packets that it sent, as behind a wrong MTU. No decree was entered from then on:
no job began, no loss was handled, and a job that stood still said `running`, since a stall is reported by a decree too.

**Cause.** etcd sends heartbeats and entries over different connections. So the leader stayed, and the seats' probes, which only read, succeeded.
A seat stopped serving if its writes were [refused](h6-stalls-say-running.md), but not if they got no answer.

**Fix.** A seat that has tried to write for 6 s, while its reads succeed and the log does not grow, stops serving until a trial write succeeds. Its agent's
proposals then go to the other seats, and so reach the leader's, which finds the same and restarts its etcd. Another member is elected. A site's etcd is not restarted, so there jobs pause.

**Test.** `tests/bugs/operations/leader-commits-nothing.py`.

**Cost.** The pool stands still for 6 to 15 s. A leader whose disks need over 6 s for a commit, although reads take under 2.8 s, is restarted needlessly.

**Not chosen.** Handing the lead over, which needs an heir that has the leader's whole log. A probe that writes, which would sync five disks every second.

**Attacked** with syncs of 0.9 to 8 s, in pools of one and three: on all seats, the leader, the followers, now and then, and in etcd's database alone. The rule never applied, since reads lapse first.
With large packets dropped by all of three or five seats for a minute, leaders were restarted up to three times and the job paused, but no seat was wiped, and it went on after the repair.

**The script was flaky.** nft 1.0.6 merges `tcp sport != P tcp dport != P` into one comparison, so the rule also dropped the agent's large packets, and a job that needed those paused, as under
[H5](h5-machines-that-cannot-receive.md). With twelve at once on four cores, 8 of 12 stood still. With a rule for each port, none did.
