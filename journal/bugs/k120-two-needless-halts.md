# K120: two simulated jobs halted, although the copies that returned were enough

- **Found by** a run of fresh seeds.
- **How it shows.** The job halts with all that it has, and asks for `--go-back`. The checker objects that survivors then go back without need.
- **Seed 1500103443.** A rank's machine and both holders stand still, and are given up. The machine returns first, and a disk recovery takes its own copy, whose checkpoint is damaged.
  The holders then bring an earlier checkpoint and the whole log, but no roll call had settled its last outcomes there. The log that is known to be whole begins at the damaged checkpoint, so they cannot borrow it.
- **Seed 1500306158.** A second after a global rollback, a rank's holder is cut off, and its machine restarts with an empty disk. The holder returns. No rank has recorded anything,
  yet the disk recovery finds no proof of that. By the trace, a former host offers a copy that is settled further, from before the rollback. No holder's claim changes after that, and the job halts when the recovery is overdue.
  A loan that is ordered and never made would explain it; that is not confirmed.
- **Open.** No fix was tried. Either needs a new proof in the fold, and a wrong one would turn a halt into a wrong answer.
- **Tests.** The last two of the simulator's `found`, which are expected to fail.
