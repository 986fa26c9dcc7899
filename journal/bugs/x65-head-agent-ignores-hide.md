# X65: an agent without slots gave other machines what its user had hidden

**How it showed.** The user ran jobs with `--hide ~/notes`. A holder of the secret submitted a job without it, which ran on the user's agent with
`--slots 0` and read the file. It also read a folder of jobs outside the home folder, such as Kubernetes' `/data/state`.

**Cause.** [X10](x10-head-agent.md) took what to hide from the pool.

**Fix.** Launchers note each `--hide` in the folder of jobs. Such an agent hides all of those, and that folder.

**Test.** `tests/bugs/security/head-agent-ignores-hide.py`.

**Cost.** What was hidden once stays so for ranks on that agent, until its link in `hidden` is removed.

**Attacked** by reading only. Nothing was found.
