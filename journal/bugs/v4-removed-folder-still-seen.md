# V4: a removed or renamed folder was still seen

**Found by** independent testing of the job's files.

**How it showed.** One rank removed a folder and made a flag file. Another saw the flag, and still found the folder 500 times.
Likewise, a rank that had looked for its child's file too early still missed it after the child's end, which is half of V1.

**Cause.** `Client::status_at` reused an answer 3 times for a file and 500 times for a folder, unless a message had come.
Ranks and children also order themselves by files, pipes and waits.

**Fix.** The cache of answers about paths is deleted.

**Test.** `a_change_of_a_name_is_seen_at_the_next_look` in `crates/files/tests/ranks_and_launcher.rs`.

**Cost.** Each `stat` of a job's path is a round trip to the launcher, and waits while that is away. Python makes one for its
script's folder at each import. The time was not measured.

**Not taken.** Asking at each `read` too mends the rest of V1, but made 2,000 small reads take 2 to 4 s instead of 0.2 s.
