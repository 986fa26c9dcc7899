# V306: a child misses a filled file

- **Found by** review of the fix of [V300](v300-filled-file-stops-appending-child.md), and shown on machines with their own `/var/tmp`.
- **How it showed.** A child fills its rank's file with 4. Then the machine is lost, or the rank renames the file. The next child adds 6 to what it finds there, and writes the sum. The rank read 6, with code 0. From reading, the job stopped at that read before the fill.
- **Cause.** The launcher took a file that had come from a machine to be still there under that name.
- **Test.** `tests/bugs/process/child-misses-filled-file.py`.
- **Fix.** A child's read tells what the machine had under the name. The job stops if that is not what the launcher has last heard of a filled file.
- **Cost.** From reading, a job also stops if only children use the file, and the next opens it for update after such a loss, or another rank's child has changed it.
