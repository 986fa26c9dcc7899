# Goodput at full size, in the simulator

**The problem.** Holdfast exists for a job of 2,000 machines, each with 8 ranks and 20 GB, that loses one every 70 s. No test machine holds even a few of those, and a scaled-down run shares one disk among all.
So no design for that job could be compared with another.

**The instrument.** `holdfast-sim goodput` runs the real protocol on 36 such machines and six spares, with all checkers on (`sim/src/goodput.rs`). Goodput is the job's time without losses or checkpoints, over its time with both.

    cargo run --profile simulate -p holdfast-sim -- goodput --rounds 1200 --checkpoint-every 40

- Losses come at random, 70 s apart on average, and a replacement joins 180 s later. They are silent, or nine in ten come with 120 s of notice.
- A loss spares a machine that has some rank's last saved copy, and for 70 s the copysets of the last ones. Among 2,000 machines it nearly always would, and among 36 it would not. `--spare-for 0` turns the second rule off.
- A link carries 2.9 GB/s each way, by [the priorities of real transfers](notices.md). A disk carries 1 GB/s, which its reads and writes share evenly. A parcel passes through its disks and links at the rate of the slowest.
- Logs grow by about 200 MB/s a machine, and take that size wherever they are copied.

**What it leaves out.** Snapshots and starts take no time unless `--snapshot-cost` and `--start-cost` say so. Spilled logs take none of the disk, and messages none of the link. The protocol sees the toy program's short logs,
so it never waits for a trim or orders a generation for one. A replay is faster than the first run only by the waits that it skips. All of that flatters the job.

| 36 machines, 1,200 rounds of 0.74 s | Seeds | Goodput |
| --- | --- | --- |
| Silent, a save every 40 s, `--spare-for 0` | 1 and 2, with 62 losses | 0.376 and 0.395 |

An earlier trial gave 0.39. It had two ranks of 10 GB a machine, free reads, and disks that wrote one parcel after another.

**Its account.** It prints the percentiles of each loss's stall and of its parts, of the restored checkpoint's age, of moves, and of the times between commits (`sim/src/world/account.rs`). [Later figures](standing-by.md) come from that.

**Its cost.** Most of it is the protocol's own work at each roll call, and no function takes over a tenth. So roll calls are now as far apart as among 2,000 machines, which is truer too.
A simulated second takes about 0.1 s, where it took a third of a second. A seed so takes two to four minutes, and about 35 s with `--ranks-each 2`.
