# X551: another user could pass for a command's next launcher

**How it showed.** By reading. A command's supervisor takes calls at an abstract socket, which any user can reach, from the process whose id the last `attach` has written into the command's record.
Once that launcher has gone, another user can get its id. That user could then let the command's changes pass as logged, so that a `restart` would neither undo them nor say so.

**Fix.** The peer must also be the same user (`accept_heir` in `files/src/service/waiter.rs`). It costs nothing.

**Test.** `another_user_who_has_got_a_launchers_process_id_is_no_heir`, in that file. The other user's part needs root.

**Attacked** with another user who fills the socket's backlog, or connects without a pause, during `attach`. The command went on, and its lines were written once.
