# X21: a machine could take back a job's `--hide`

**How it showed.** An agent stated the job's directory as its data folder. The job then read a file there that `--hide` named.

**Cause.** The fix of [X9](x9-secret-within-reach.md) took hiding on the pool's word to be safe. But hiding a folder dropped every
grant in it, also those that hide, and the job's directory was then granted again. Two siblings were found by reading. A stated folder
with the name of an undo folder got the rule by which `attach` tells a real one from a forged one. And with `/` hidden, no mount covered
anything, which matters on a kernel without Landlock.

**Fix.** Grants that hide are never dropped. A data folder with such a name, or `/`, is ignored, and no policy hides `/`.

**Tests.** `tests/bugs/security/data-folder-undoes-hide.py` and `the_root_cannot_be_hidden`. The forged undo folder has none.

**Cost.** None.
