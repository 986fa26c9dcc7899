# Imitating real machines on one host

**Problem.** On 135 real machines a protected step took 1.4 times the unprotected one, and no benchmark on one host showed it. There a packet is nearly free, and all machines share a disk.

| For | Chosen | Not built |
| --- | --- | --- |
| The network | A forwarder on a TUN device, which burns its machine's core for each packet | Shaping by `tc`, which costs no processor time |
| The disk | Memory, with a library in the agent that delays writes and syncs | A loop device on FUSE, whose server dies with its machine; a seccomp supervisor, which would take the ranks' only listener |
| Uneven cores | A real-time process that takes up to 30% | |

**How near it comes.** Seconds for a step of `cartesian`, by `bench/run undisturbed --imitate --profile cartesian --machines 24 --steps 1 --repeats 1 --compare none,log --run-options=--sync-determinants`,
on a quiet 32-core EPYC virtual machine. Each is a first step, with no checkpoint.

| | Unprotected | Protected |
| --- | --- | --- |
| 24 imitated machines, 6ee423c9 | 11.15, 11.36, 10.94 | 12.00, 11.63, 11.96 |
| The same, a17ac899, in turn with those | 14.18, 12.63, 10.93 | 13.89, 13.02, 12.61 |
| 135 real machines, f0bf633c, another solver of that shape | 11.4 | 15 to 18 |

So it has the unprotected step, but **protection adds 7% here, against 32% to 58%.** The real steps had checkpoints, syncs behind spilled logs, which this disk does not slow, and the slowest of 135 machines at each exchange.
Which of those matters is not known. The 120 quarter-machines have not been run.
