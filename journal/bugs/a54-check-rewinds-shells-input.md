# A54: `check` rewound its caller's stdin

- **Found by** independent testing of the operator's tools.
- **How it showed.** A shell loop that read cases from a file checked the first again and again.
- **Cause.** Each run began at byte 0.
- **Fix.** Each begins where stdin stood at first.
- **Test.** `tests/bugs/operations/check-rewinds-shells-input.py`.
- **Cost.** None.
