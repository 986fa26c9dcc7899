# L130: `restart` kept no copy of a file that others had made under a name which the job had used

**How it showed.** As [L120](l120-restart-and-names-not-seen-free.md): the user's file was gone, without a word.

**Cause.** The log tells that a name was free, and not who has made what is there now.

**Fix.** The job makes a name just after its record. So before it changes anything, `restart` copies each file that it would remove and that was born over a second after the last record.
The copies go to `.holdfast-undo-*.removed-*` in the job's directory, which stays, and each is named on stderr (`files/src/service/undo/later.rs`).
The file is still removed, and the restart does not stop: it may as well be that of a command which has outlived its launcher.

**Attacked.** It missed an old file that was moved to such a name, a link, an edit, and anything in a copied directory. It also left a renamed file under its second name if the first was in use again, with code 0.
The rule of [L120](l120-restart-and-names-not-seen-free.md) has replaced its times.

**Test.** `tests/bugs/process/restart-copies-later-file.py`.

**Cost.** A second dry run. Such a command's file gets a needless copy, which its user has to delete.
