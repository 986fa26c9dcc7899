# E92: collecting an idle child took the rank back in its input

- **Found by** independent testing of the fixes for [E6](e6-child-reads-empty-stdin.md) and E41.
- **How it showed.** Under a script's `< deck`, a child and then a command read a line while another child lived. The rank then read the command's line again. The code was 0.
- **Cause.** After the command the rank still followed the position of the file that its children share, which the command had not moved.
- **Fix.** A command's read counts as the rank's own, so the rank no longer follows earlier children.
- **Test.** `tests/bugs/process/childs-end-rewinds-input.py`.
- **Cost.** None.
- **Still open.** A child that starts before the command and reads after it gets the command's bytes again.
