# Z11: `cancel` and `restart` spliced one rank's value to another's label

- **Found by** independent testing of the operator's tools.
- **How it showed.** Each rank had printed a label, and not yet its value. The cancel printed the labels as one line, and the restart printed the bare values in another order, with code 0 and no warning.
- **Cause.** A job's end let all unfinished lines go, and they then counted as printed. A restart did not know in whose line the output stood.
- **Fix.** If a restart may follow, unfinished lines that would run into others go to stderr, also after an abort. The record of printed lines keeps the rank whose line is open, through later sets, and the next launcher has the others wait for its end.
- **Test.** `tests/bugs/operations/restart-splices-unfinished-lines.py`, and unit tests in `lines.rs` and `echoes.rs` of `crates/launcher`.
- **Cost.** Without a restart, those lines never reach stdout.
- **Left.** If whole lines wait behind an open one at the end, that one is ended, and the restart disowns it with a warning.
