# O160: an archive's hung mount bars restores if the job may write above it

- **Found by** the fix of [Q11](q11-hung-archive-bars-restores.md), which leaves this case.
- **How it shows.** The archive has a mount of its own beneath `/tmp`, the job's directory or an `--allow-write`. While that hangs, no lost rank is restored.
- **Cause.** Every sandbox looks up the rule that keeps the job from putting a link in the archive's place.
- **Open.** Without the rule, a job could have Holdfast write in any folder of the user's. The archive's writers would have to refuse links themselves, which has not been tried.
- **Test.** `tests/bugs/operations/hung-writable-archive-bars-restores.sh`, which is expected to fail.
