# X10: the templates' head agent gave any machine the launcher's account

**How it showed.** A holder of the secret drained the other machines, and submitted a job with `--allow-read ~/.ssh`. It ran
on the agent with `--slots 0`, as the launcher's user.

**Cause.** Agents take a job's grants from the pool, and one without slots takes ranks when machines are short.

**Fix.** An agent with `--slots 0` takes no grant from the pool but those that hide. Its ranks write temporary folders and
read what is not private, which a hostile machine can do through any launcher. The agent decides that itself, since any
machine can write the cluster log. A local pool's spares have no slots either, and are exempt: only their own user has the
secret.

**Not chosen.** Never running a rank there would pause jobs that the head can now carry through a loss of all other machines.

**Tests.** `tests/bugs/security/head-agent-gives-account.py`.

**Cost.** On such a machine a rank's children cannot write the job's directory, and software in private folders runs only
from the staged copies.

**Attacked** by reading all that such an agent does on the pool's word. It let a machine leave out the user's `--hide`:
[X65](x65-head-agent-ignores-hide.md). And an order to upload had it write `generation-N/rank-K` in any folder, outside the sandbox, so agents now upload only to
a folder with an archive's mark (`tests/bugs/security/upload-to-any-folder.py`). Staging reads any path, but keeps it only if its hash is the one that was named.
