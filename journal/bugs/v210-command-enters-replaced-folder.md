# V210: a command entered the folder that had replaced its rank's

- **Found by** the file oracle, with seed 1799556509. Commit da218ec9 fails that seed too.
- **How it showed.** A child renamed another folder onto its rank's working directory. The rank's next command ran in the new folder, where stock MPICH leaves it in the removed one. If nothing had taken the name, `system` failed.
- **Cause.** The launcher entered a command's directory by its path, although the rank knew that its own was gone.
- **Fix.** The request says that the folder is removed. Removed folders differ only in their parents, so the command makes one there, enters it and removes it (`files/src/removed_folder.rs`).
  It does so inside its sandbox. If the job may not write to that parent, `system` fails as before.
  A restored rank does the same before it starts a child, since a restore enters the working directory by its path too.
- **Not chosen.** The launcher has a descriptor of the very folder. But that is of a mount outside the sandbox, and `..` would lead from there to all that the sandbox covers.
- **Tests.** `tests/bugs/process/command-enters-replaced-folder.sh` and `command-leaves-removed-folder.py`.
