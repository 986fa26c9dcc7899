# L132: after a power cut, `restart` left a command's appends and made them again

**How it showed.** A job's commands ran `echo $i >>log`, and the launcher's disk lost power. In 4 of 36 runs `restart` ended with code 0 and a wrong log; the one that was looked at had zeros and doubled lines.

**Cause.** The file had its new size, but zeros for the last append. Those differed from the bytes noted at the command's end, so the file passed for one that somebody had written anew, and was not cut back.

**Fix.** A zero matches any noted byte (`files/src/service/undo/notes.rs`).

**Test.** `appended_bytes_that_a_power_cut_has_zeroed_are_still_the_commands`, in that file. In 61 more power cuts no log was wrong. One restart failed in a command, as did three of 12 with more sets: in the two looked at, the set had begun amid that command ([L40](l40-restart-repeats-commands.md)).

**Attacked** by reading, which found nothing: a file that is shorter than its note, or has zeros in part, is cut back, and a lost note counts in full. Zeros that others have written since are now kept in a copy ([L120](l120-restart-and-names-not-seen-free.md)).

**Cost.** Zeros that others have put just where a command's append was are cut off with it.
