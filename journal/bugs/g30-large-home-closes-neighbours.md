# G30 and G31: a large home folder closed its neighbours

- **Found by** independent testing of the fix of [X41](x41-later-private-file.md), which caused them.
- **How they show.** With over 1,000 entries at the top of `~`, a script could not read a colleague's folder if `/home` had mode 711 (G30), and cannot read one that appears there later (G31).
- **Cause.** Landlock only allows. To leave the home folder's later entries out, each folder above it gets a rule for each present entry.
- **Fix,** of G30. If one of those cannot be listed, the home folder is not set apart, so X41 stays open for its top there.
- **G31 is open.** We kept X41's fix, since a refused read is a lesser harm than a leaked `~/.netrc`.
- **Tests,** in `tests/bugs/process`: `large-home-closes-neighbours.py`, and `large-home-closes-later-folders.sh`, which is expected to fail.
