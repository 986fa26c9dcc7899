# L55: no set was archived while an open file had lost its name and had another

**How it showed.** By comparing the promises. A rank has a file open for writing, a command gives it a second name, and the first is removed. Every set was then refused, with a warning.

**Cause.** A restart must open that very file again, since a copy would part it from its other name. The launcher knew only of names that the job had linked itself.

**Fix.** As each undo log begins, the launcher searches for the file wherever the job may write, beginning around the old name (`OpenFiles::find_lost_names`).

**Test.** `tests/bugs/process/lost-name-stops-archive.py`.

**Cost.** One search for such a file, of at most 262,144 names, during which the launcher stands still.

**The limit.** If the other name is not found, as where the job may not write, no rollback could restore the file through it, and the set is refused as before.

**Attacked** by reading. The search follows no link, and takes only a name that the job may write. One that finds nothing is made again as each log begins.
