# How soon a silent machine is given up

## The problem

Detection took 0.87 s of every stall, which is an eighth of all that a goodput of 0.90 allows a loss. Patience could not
simply be cut: on a loaded host an agent is sometimes silent for half a second, and a false alarm costs as much as a loss.

## Options

| | Detection | Against it |
| --- | --- | --- |
| Half the patience | about 0.45 s, by arithmetic | Gives up every agent that is starved for that long. Not built. |
| Start the restore at the first accusation | hides at most the 0.3 s of a restore | A second path through recovery. Not built. |
| **Ask the kernel** | 0.36 to 0.40 s, measured in namespaces and on real machines | Helps only if the whole machine goes dark. |

A starved or stopped agent's kernel still acknowledges TCP segments, and that of a machine which is gone does not. So when
a ping is unanswered for 0.1 s, the sender looks at `TCP_INFO`. If nothing has been acknowledged either, it tells the
seats. A seat gives its verdict 0.2 s later, provided that

- two machines have said so, which one lossy link does not bring about;
- its own probe is unacknowledged too;
- it has heard from most seats since that probe, so that it is not itself on the small side of a cut;
- nobody has lately been slow to answer. Otherwise both waits grow, as the ordinary ones do.

A machine whose processes are only frozen still gets the full 0.8 s (`protocol/src/detector`).

Of 23 losses in a long run on one host, detection took 0.40 s at the median and 1.53 s at worst. There was no false alarm in
that run, or in 30 undisturbed minutes of the main job on 30 real machines and 2 spares (831c16c, 12 generations).

## What it risks

A virtual machine that its host does not run for 0.3 s is now given up, where 0.8 s were needed before. The simulator has
no kernels, so there every second machine seems deaf whenever it is silent: that tests safety, not the rate of false alarms.
