# H850: a job with `--allow-write ~` reaches a hidden file that appears later

- **Found by** an independent [check of loosened tests](../loosened-checks.md). The test of [X111](x111-later-hidden-file-in-home.md) had stopped trying it.
- **How it shows.** While such a job runs, its user makes `.netrc` and replaces `.profile`. A rank's child reads the one and appends to the other.
- **Cause.** That of X111: a sandbox covers only what is there when it is made. That fix made the launch need the option, and left the reach.
- **Fix.** None. X111 has the attempt that failed, and `docs/security.md` warns of it. The idmapped mount that was [tried for X41](x41-later-private-file.md) cannot help either:
  it goes by modes, and a `.profile` has the same mode as the job's own files.
- **Test.** `tests/bugs/security/writable-home-shows-later-file.py`, expected to fail.
