# E92: collecting an idle child took the rank back in its input

- **Found by** independent testing of the fixes for [E6](e6-child-reads-empty-stdin.md) and E41.
- **How it showed.** Under a script's `< deck`, a child and then a command read a line while another child lived. The rank then read the command's line again. The code was 0.
- **Cause.** After the command the rank still followed the position of the file that its children share, which the command had not moved.
- **Fix.** A command's read moves that position too ([E41](e41-childs-read-leaves-position.md)).
- **Tests.** `tests/bugs/process/childs-end-rewinds-input.py` and `uncollected-childs-read-is-repeated.py`.
- **Cost.** None beyond that of E41.
- **Tried in vain.** Having the rank stop following its earlier children. Those then got the command's bytes again.
