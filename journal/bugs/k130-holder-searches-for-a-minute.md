# K130: a job that was launched on full disks went unsaved for a minute after they were freed

- **Found by** CI, in which K3's script failed once. On a loaded host it failed in 5 of 10 runs.
- **How it showed.** The job said `resumed` and ran, but its first `saved` came 60 s later.
- **Cause.** K10's fix. No disk had taken the program, and each holder asked its peers for 60 s before it read the user's file.
  The script passed whenever one machine happened to get a copy.
- **Fix.** Once a peer has failed to give the file, the user's is read on another thread, and whichever comes first is taken (`agent/src/staging.rs`).
- **Test.** `a_file_that_no_peer_has_is_taken_from_the_users_folder_at_once`, and K3's script.
- **Cost.** On a mount that hangs, each search that meets a failing peer leaves a blocked thread.
- **Wrong guesses.** The retry of a full disk, and that of a refused own copy, also take up to 60 s.
