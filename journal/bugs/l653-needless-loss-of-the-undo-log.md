# L653 and L654: two kinds of file call made an archive useless

**How they showed.** `restart` refused, amid random file calls and commands.

| Bug | The program | Cause | Fix |
| --- | --- | --- | --- |
| L653 | renamed a file onto itself | That does nothing, but was logged as a move. If the file had changed later, the dry run took it to be in its own way, and then missed it. | It is not logged, nor is a rename between two names of one file. |
| L654 | wrote to an open file that had lost its name and had another, if only beside the undo log | The log was given up, with all earlier sets. The other name was sought only [as a log began](l55-lost-name-stops-archive.md). | It is also sought before such a write (`files/src/service/logging.rs`), and also on a file system that is mounted within a writable folder. |

**Tests.** `a_file_that_was_renamed_onto_itself_is_in_nobodys_way` and `a_write_to_a_file_that_has_lost_one_of_its_names_is_undone` in `crates/files/tests/undo_log.rs`.

**Cost.** That search, or a copy of the file, at such a write.

**The limit.** The log is still given up if the other name lies where the job may not write. Until the next set, `st_nlink` then counts the log's own links too.

**Attacked.** A mode or time that such a file got through a descriptor that only reads it still cost the log. The search is now made for that too (`a_mode_that_is_set_through_a_reader_of_a_removed_file_is_undone`).
