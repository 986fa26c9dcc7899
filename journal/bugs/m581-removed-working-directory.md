# M581: `..` did not lead out of a removed working directory

**How it showed.** A rank removed the folder that it was in, and its `chdir("..")` failed with `ENOENT`. There was no fault.

**Cause.** The launcher was given a path that led through the removed folder.

**Fix.** There the rank resolves a name's leading `..` itself (`intercept/src/files/renaming.rs`). That is safe since the working directory's path has no links.

**Test.** `tests/bugs/process/no-way-up-from-removed-folder.py`.

**Cost.** None. A removed folder itself still cannot be entered or listed.

**Attacked** by the same runs as [M580](m580-threads-getcwd.md): `stat`, listing and `rename` by way of `..`, also once another folder has the removed one's name. All was as under MPICH, and no private file can be reached that way.
