# X9: the pool's secret, or etcd's key, was within a job's reach

**How it showed.** With the token file in the job's directory, a rank's child read it, and so did local runs and the copy
that `check` makes. Through the launcher a rank read its own agent's `seat.key`.

**Cause.** Each process hid only the token file and the data folder that it used itself.

**Fix.** The token files that the options, the environment and `holdfast use` name are among the job's grants as hidden, so
every machine hides them. `check` removes from its copy all that is hidden in the original. Agents state their data folders,
and a launcher hides those on its own computer, which it tells by their volumes: the same path elsewhere may hold inputs
here.

**Tests.** `tests/bugs/security/secret-within-reach.py` and `data-folder-through-launcher.py`.

**Cost.** A machine's entry in the cluster log has the path of its data folder, and a job's the path of the token file.

**Attacked** with an agent that states the job's directory as its data folder, which broke `--hide`:
[X21](x21-data-folder-undoes-hide.md).
