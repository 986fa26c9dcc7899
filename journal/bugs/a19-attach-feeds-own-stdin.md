# A19: a job without input read the stdin of `attach`

- **Found by** independent testing of the operator's tools.
- **How it showed.** A job that was launched with `/dev/null` read a list that was meant for the script around `attach`.
- **Cause.** No input on record was taken for no record.
- **Fix.** Such a job stays at the end of its input. Other devices count as pipes.
- **Test.** `tests/bugs/operations/attach-feeds-own-stdin.py`.
- **Cost.** `attach` can no longer give input to a job that was launched without any.
