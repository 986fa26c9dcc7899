# L250: a file that a command had made could pass for an old one

**How it showed.** On a busy host `restart` removed the user's later file under a name from which a command had renamed its own, in spite of [L111](l111-restart-removes-later-file.md).

**Cause.** The launcher looked for a new file once, at the next request. A rank's may come before the command's call has been carried out.

**Fix.** It goes on looking while that command runs, until a record is about that name (`files/src/service/undo/mod.rs`).

**Test.** `a_file_is_new_although_another_call_has_come_before_the_one_that_makes_it`.

**Cost.** Up to 16 `lstat` for each request while a command runs that has failed to make files.

**Attacked.** By reading, and with the review's scripts of L5, L6 and L8 to L11, which hold. Nothing was found.
