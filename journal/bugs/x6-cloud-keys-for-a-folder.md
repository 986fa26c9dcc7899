# X6: cloud keys went to the machines although the archive was a folder

**How it showed.** With `--archive FOLDER`, the key in `~/.aws/credentials` was in the holders' memory.

**Cause.** Orders to upload and to check a set carried the launcher's settings, whatever the place.

**Fix.** `settings_for_machines` gives them only for a bucket.

**Test.** `tests/bugs/security/aws-keys-to-every-machine.py`.

**Cost.** None.

**Attacked** by reading where `attach` and `restart` take the archive's place from. See [X21](x21-data-folder-undoes-hide.md) and
[X15](x15-records-on-another-computer.md).
