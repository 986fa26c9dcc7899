# X310: in the home folder, a child that outlived its agent could write no file

**How it showed.** A rank left a child in a session of its own, and the local pool ended with the job. The child's `open("out/draft", "w")` then failed with `ENOSYS`.

**Cause.** The fix of [X110](x110-children-in-home.md). Only a thread of the agent listened to the rank's seccomp filter.

**Fix.** A process of its own takes the calls and passes them to that thread (`files/src/service/relay.rs`). Once the agent is gone it leaves them to the kernel, and so to
the sandbox. Those of a child that runs again still fail then, since its guard cannot be asked. So do the changes of one whose rank has died with the agent ([A201](a201-child-lives-beside-second-run.md)).

**Test.** `tests/bugs/process/home-job-child-outlives-agent.py`.

**Cost,** only for a job that may write in a home folder itself. A process for each rank, and one more hop for each supervised call.

**Attacked** only by reading, which found nothing.
