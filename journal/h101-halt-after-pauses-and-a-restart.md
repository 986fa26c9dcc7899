# H101: a job halts although a machine and its holders are back

**How it shows.** As seed 440145, one of a million at 93699db. Ranks were killed and moved, a machine and both its holders stood still until they were given up, and then one machine
restarted and another was cut off. All came back with their disks, and the job halted. That breaks P12.

**Open.** The cause has not been found, and no fix has been tried.

**Test.** `tests/bugs/recovery/halt-after-pauses-and-a-restart.sh` is expected to fail.
