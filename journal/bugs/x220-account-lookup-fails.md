# X220: a shortage could leave the home folder unguarded

**How it showed.** With `TMPDIR` set to the account's home folder, a command made `~/.bash_login` after `getpwuid_r` had been made to fail with `EMFILE`, as it does when a job uses up the launcher's descriptors.

**Cause.** The fix of [X112](x112-temporary-folder-as-home.md) looked the account up for each sandbox, and took a failure for "no account", so that folder for a mere temporary one.

**Fix.** A policy decides that once, when it is made. A shortage is then an error.

**Test.** `tests/bugs/security/account-lookup-fails.py`.

**Cost.** None.

**Attacked** by reading. No lookup is left once a policy is made. An error other than a shortage still counts as no account, but a job cannot cause one.
