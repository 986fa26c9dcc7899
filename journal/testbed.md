# The solver and the testbed

## One output for any number of ranks

Stock MPICH spins, so it cannot run 16 ranks a core; yet it has to be both the oracle and the yardstick for a
job that does. So `ocean` prints the same bytes for any rank count on one grid (checked at 1, 3, 7, 8 and 12
ranks). That chose Jacobi sweeps, tiles made of whole 8 x 8 blocks so that every multigrid level splits at the
same places, fixed-point sums, and a hash that adds over cells. The price is that `ocean` cannot see a changed
reduction order or a forgotten wildcard, which `tests/programs/sums.c` and `tickets.c` are for.

The coarsest level is not gathered: at 16,000 ranks that would measure one gather. The free-surface term makes
the operator diagonally dominant there, so two sweeps do.

Land is computed too, cheaply. Zeros on land would have made a fifth of the state compressible.

A wrong guess: `heavy` with the tile of `main` and more fields sent 101 MB/s for 8 ranks, not 200. A core gets
through state at a fixed rate, so the halo rate depends on the tile's side alone; 48 cells gave 236 MB/s.
"5 MB/s sent a machine" may count all halos or only those that leave the machine. `main` sends 20 MB/s, of which
5.0 leave an inner 4 x 4 patch, on a 2.3 GHz Xeon; on a slower core only the first reading holds.

## Machines are anonymous namespaces

`ip netns add` needs root, unique names and a clean-up that a killed test never runs. Here a machine is a
shell that is process 1 of its own process, network and mount namespaces and reads a pipe from the test. When the
pipe closes, for whatever reason, the kernel kills all that the machine ran. The switch is in a namespace too, so
every pool can use the same addresses, and inside a user namespace none of it needs root.

A silent loss takes the port off the bridge and leaves the link up. Taking the link down would tell the machine.
That was not silent enough: the testbed's own test once found a healed host still unreachable, because a failed
ARP lookup turns into "no route to host". Hosts now have fixed neighbour entries.

Tests run on lanes of four cores, one test to a lane, so that a large host runs eight at once and a small one
runs them in turn. A loss during replay is not left to luck: the test stops the replacement's process, and checks
that it had not caught up.

On 32 cores the whole took 16.5 minutes and used 41% of the processor time. Narrower lanes for all would have changed every test's timing. Instead tests
that are short or mostly wait take two cores and come last, a test waits for stock MPICH's answer before it takes its lane, and the crates' tests run side by side.
Running the simulator beside those, at the lowest priority, starved a transfer on idle time for longer than its peer waits, so it has its own turn.

## What the first runs found

45 of 47 tests passed at first. The other two were mended in the system, with the tests unchanged.

- Three seats drained one after another, each destroyed as soon as `drain` returned, cost the majority: `drain`
  returned while etcd still counted the machine's vote.
- On four machines one used 408 MiB of disk. That is etcd's 122 MiB and two generations of 12 ranks' images, where
  an even share is 8 ranks: the machine left over from the triples burdened two others and held nothing. Such
  machines now relieve the others at launch, at the cost of a few more sets of holders.

With thousands of other processes on the host, the test of a loss during recovery once missed its replay, which
lasted 0.4 s. Finding a rank's process meant reading all of `/proc`; the search now starts at the newest process.
The test still has to win that race, and fails rather than passes if it does not.

## Two ways in which a healthy agent fell silent

The tests count it a failure if the pool gives up a machine that nothing was done to. On a badly overloaded host,
agents twice went silent while their neighbours on the same cores ran on. Neither was caught in the act, so both
causes are inferred from where the silence began, and shown only in a few lines outside the agent.

- **9 s, as a new machine started its fifth rank.** When a process with threads outgrows its table of descriptors,
  the kernel waits for every processor to pass through the scheduler: 18 and 36 ms for two doublings in a probe, and
  without bound on a saturated host. The agent now grows the table before it has anybody to answer.
- **3.7 s, in mid-run.** A transfer's thread ended while still in the idle class. Ending unmaps its stacks under the
  lock on the address space, which the event loop needs to start a thread. A model of that, beside 16 busy
  processes, had not finished its 15 s loop after 60 s; with the thread leaving the idle class first, its worst
  wait was 44 ms. A thread can still lose the processor while holding a lock in mid-transfer, but there it is
  lifted within 0.8 s.

## What a second pass over the promises found

Zones, memory, stale copies, clock jumps, a slow machine, strangers and a large drain had no test with real processes.

- A machine with free slots but no memory was counted as room, so after a loss the job paused although the others could
  have taken more than their slots. Shares are now worked out again without the machines that memory limits.
- The clocks of agents are moved by a preloaded library. etcd is written in Go and does not use libc, so its clocks are not.

## Drains

`bench/run drain`, with 16 ranks and 270 MB a machine. I had no quiet host: the load was 100 to 500 on 32 cores, and a step
took 0.6 to 1.7 s where it takes 0.5 s.

| | Measured | Aim |
| --- | --- | --- |
| One machine, seven drains in three runs | 9.2, 11.0, 11.1, 11.4, 11.4, 11.5 and 12.2 s | under 10 s |
| Their stalls | -0.2 to 2.7 s, median 0.9 s; undisturbed steps varied by up to 0.6 s | 0.5 s |
| Three machines of six at once | 21.5 s | |
| A step before, on half the machines, and regrown | 1.72, 3.12 and 1.13 s; the load fell meanwhile | as before |

Ranks left about four a step, so the time follows the step and the number of ranks more than the bytes. A system test
drains the same state in two ranks, and insists on 10 s.

## A fresh machine, and two cores

At 1e3dc82, in a minimal Debian 12 root with only git, make and Rust 1.95, `make demo` and `make test` installed all else
that they needed. The demo took 301 s with its build, on twelve busy cores. The tests need user namespaces, which the
kernel refuses inside a `chroot`, so enter such a root with `pivot_root`.

On two cores there is one lane, and `make test` takes over 70 minutes after compiling. One test had failed by then, with
ten to go: the drain of 256 MB took 12.1 s, where 10 s are allowed. The ranks had moved after 2.1 s, the machine's copies
were replaced after 9.2 s, and its agent then idled for 2.9 s before it learnt that it had left. Both later parts have
since been shortened in the system, and the test is unchanged. At 76a0a16 that drain took 6.3, 5.5 and 9.2 s on two cores
that other work shared, so its margin there is thin.

## Fuzzing

`make fuzz`, ten minutes each on one core of a busy host. None crashed.

| Target | Decodes | Inputs |
| --- | --- | --- |
| `decode` | Images | 22,476,407 |
| `framing` | A link's frames | 233,380 |
| `port` | What a stranger or a peer sends to the port | 682,538 |
| `messages` | Packets, decrees, requests, responses and programs | 11,001,187 |
| `records` (one minute) | TLS records that are changed, dropped, repeated or cut short after a real handshake | 20,822 |
