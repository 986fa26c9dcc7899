# O152: hosts with one name counted as one

- **Symptom.** Four machines called `localhost.localdomain` were "a pool of 1 machine". The loss of one was reported with all ranks, and none could be drained alone.
- **Cause.** Events carry only names.
- **Fix.** The launcher calls such a machine `NAME@HOST`, and `drain` takes that. Renaming it in the fold was rejected: a restarted agent knows its earlier self by its name.
  Agents of one host still share a name, as they share its fate.
- **Test.** `tests/bugs/operations/namesakes-count-as-one.py`
