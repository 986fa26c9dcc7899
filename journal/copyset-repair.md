# Copysets that decay

**The problem.** The fold replaces only holders that cannot go on. A pool of 18 that drained to 6 and grew back kept 12 copies on each of six machines, and none on the other twelve.
Its fullest disk had 14 times its ranks' memory, where 6 are promised. Churn turned the 10 copysets of 30 machines into about 50, and the risk from a burst of a fifth from 5% into 21%.

| Option | Verdict |
| --- | --- |
| Choose new holders for each rank that moves | Not built. It doubles what a regrowth transfers while the pool is still changing, and mends nothing that losses do. |
| Have the fold shed one holder at a time from the fullest machine | Not built. That evens the shares, but makes more copysets, and every agent would pay for the search at every entry. |
| **The root divides the machines into groups afresh, and enters the result** | Chosen (`cluster/placement/copyset_repair.rs`). |

Whole sets that most ranks use stay. The other machines join those that already have most of their copies, in other zones if they can. Those left over form a ring with the last group.
A rank counts with the machine that it belongs to, so guests and offloaded ranks start nothing.

**When.** Just after a commit, if the layout has been the same for 10 s, some rank has moved or been restored, and nothing else is amiss. The next generation must wait for the copies, and is then furthest off.
The copies travel as repairs do, and the old holders count until the new ones have all. So no rank is ever short of a copy for this.

**Why it ends.** The plan is tried on a copy of the job, with the fold's own rules for zones. It is entered only if the fullest machine or the number of sets is 1.5 times what the result has, and the other measure does not grow by over a quarter.
In the tests of 18 to 120 machines, with and without zones, one repair gives every machine exactly its share, and a second finds nothing.

**What stays.** A machine may keep up to 1.5 times its share, which is more than the promised disk. So may one in a pool whose zones are so uneven that no even grouping has a copy outside each.
