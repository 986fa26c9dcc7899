# T6: under systemd, one rank's lack of memory stopped the whole agent

- **Found by** a review of the design, by reading.
- **How it would show.** The machine drains with all of its jobs, and the rank does the same to the next one.
- **Cause.** The unit had systemd's default `OOMPolicy`, which stops a unit when the kernel kills any of its processes.
- **Fix.** `OOMPolicy=continue`.
- **Test.** `tests/bugs/operations/unit-outlives-a-killed-rank.sh` checks only the setting. No rank was so killed under systemd.
- **Cost.** None.
