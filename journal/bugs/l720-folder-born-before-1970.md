# L720: a folder that was born before 1970 crashed the launcher

**How it showed.** A rank entered such a folder, and the launcher aborted as it wrote its diary. A file system may give such a time where it knows none.

**Cause.** The second fix of [M473](m473-working-directory-renamed.md) put the time of birth in the diary, in a type whose encoding fails before 1970.

**Fix.** Such a time counts as unknown (`files/src/service/reopening.rs`), so `attach` takes that folder from its path. It costs nothing.

**Test.** `tests/bugs/power/folder-born-before-1970.py`.

**Attacked.** By reading: the file service encodes no other `SystemTime`, and its other times of birth are signed. The script passes on a busy host.
