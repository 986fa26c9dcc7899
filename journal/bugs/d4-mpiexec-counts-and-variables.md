# D4, D5: `mpiexec` started other ranks, with other variables

- **Found by** recreating users' reports about other MPIs.
- **How it showed.** Under Slurm, `-ppn 1` started a rank for each task. The variables of a `--tune` file never reached the ranks.
- **Cause.** `SLURM_NTASKS` was taken before the options were looked at, and only one of Open MPI's ways to set variables was read.
- **Fix.** `mpiexec/src/ranks.rs` counts as the program's own launcher would, and refuses where that would take the hosts' cores. `mca.rs` reads parameters from options, variables and files, in Open MPI's order.
  Both were held against Open MPI 4.1.4 and MPICH 4.0.2, run by hand.
- **Test.** `tests/bugs/mpi/mpiexec-counts-as-others-do.py`, and the crate's own.
- **Wrong guesses.** That MPICH gives one rank to each of several programs without `-n`: it gives each all the slots. That `-am` files set no variables: they do under Open MPI 5.
- **Not taken.** Refusing every such option under Slurm. `-ppn 4` in an allocation of four tasks a node had always worked.
- **Limit.** A script or interpreter does not show which MPI it will load, so it counts as MPICH's unless an option says otherwise.

## Attacked

25 ways to set variables and 28 to count ranks were held against Open MPI 4.1.4 and 5.0.11, or MPICH 4.0.2. These differed in silence, and are mended:

- Of several `-H` options or host files only the last counted. Open MPI adds them up, or lets one select from the other. They now need `-n`.
- In a file, single quotes around a parameter's value became a part of the variables, and lines between `/*` and `*/` took effect.
- Of two options for `mca_base_env_list` the first was dropped, and so were the variables of an `-am` file.

The two releases disagree on an `-x` before the first of several programs: 4 sets it for that one, and 5 for all. The manual names our choice.
