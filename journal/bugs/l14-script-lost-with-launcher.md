# L14: after `attach`, a script's last commands are not run, and a pipe ends the job

**How it shows.** A wrapper script is a process of the launcher's, and ends with it. The job used to go on, say that the commands after the program had not been run, and exit with 0.

**Partly fixed.** Its code is now 1, since its files are not those of an undisturbed run. It stays 0 if the script's last line does nothing but start the program, so that nothing is lost.

**Still open.** The commands are not run, and a rank that uses one of the script's pipes ends the job. Running the script again would repeat the commands before the
program. Keeping it alive apart from the launcher would not help once their computer is lost. A fix needs a checkpoint of the shell and of the other processes of its pipes, and was not tried.
Nor can the 4 KiB be avoided that `attach` may show twice, after everything was lost at once: a pipe or terminal cannot be asked what it has taken. They are named.

**Tests.** `a_scripts_redirection_outlives_its_launcher_and_its_lost_commands_are_named` and `a_script_that_ends_with_its_program_loses_nothing_with_its_launcher`.
`tests/bugs/power/script-lost-with-launcher.py` is expected to fail.

**Cost.** A script whose last command is the program in a form that is not recognised, such as `$PROGRAM`, gives code 1 for nothing. `exec` avoids that.

**Attacked** by reading. The program passed for the last command when it was an argument on a continued line, when an earlier line or a function started it too, and when an earlier line had left
something running. Those now give code 1. A `trap` in a file that the script sources is still not seen.
