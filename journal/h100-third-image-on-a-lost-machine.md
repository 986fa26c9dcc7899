# H100: a machine may have three images of one of its own ranks

**How it shows.** As five of a million seeds at 93699db: 257950, 603906, 843031, 853820 and 877344. The bound is two ([H8](h8-three-images.md)). The simulator ends a run at that point.

**Cause,** inferred from the first seed's trace. The machine had been given up in the middle of a generation, so its own copy had a usable and a provisional checkpoint.
It then took a [last checkpoint](s11-last-checkpoint.md) of the rank beside those.

**Open.** No fix has been tried. Each of the three may be the only copy that fits, so none can simply be dropped.

**Test.** `tests/bugs/recovery/third-image-on-a-lost-machine.sh` is expected to fail.
