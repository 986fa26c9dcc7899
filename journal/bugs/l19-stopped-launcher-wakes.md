# L19: a stopped launcher woke after `cancel`, and wrote into the next job's file

**How it showed.** In an attack on [R5](r5-old-writer-after-the-end.md). The launcher was stopped as by Ctrl-Z, the job cancelled, and its file made anew. The launcher woke, and wrote 300 KB of the old job's there.

**Cause.** `cancel` left everything to a launcher that held its lock, and that served the requests that it had in hand before it looked at the pool's news.

**Fix.** A launcher serves nothing once it knows of the end, and removes its diary when it has fenced the last grants. `cancel` waits for that. After 6 s it fences the launcher, as `attach --force` would, and then the grants.

**Test.** `tests/bugs/power/stopped-launcher-wakes.py`. What remains is part of [L17](l17-nobody-fences.md).

**Cost.** `cancel` returns a little later. A launcher that it has fenced exits with 75 and not 143.
