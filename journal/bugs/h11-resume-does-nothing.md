# H11: `resume` exited with 0 and did nothing

**How it showed.** The agent that answered had just been cut off, and had not heard of the `suspend`. The job stayed suspended.

**Cause.** The command went by that one agent's view, in which there was nothing to do.

**Fix.** `suspend` and `resume` always enter a decree that says which state is wanted, and return once one has counted.

**Test.** `operations/resume-does-nothing.py`.

**Cost.** The decree has another field. Without a majority both commands now fail even if there is nothing to change.

**Attacked** by reading only, which found nothing.
