# O102: an upgrade refuses the folder of a job that has just ended

- **Found by** independent testing of the operator's tools.
- **How it shows.** Agents of 36260a08 were killed right after their job's end, and new ones refused their folders. Nothing was harmed.
- **Cause,** from reading the code. The history that they judge by is written up to a second late.
- **Open.** Its script needs a build of that release, so none is here.
