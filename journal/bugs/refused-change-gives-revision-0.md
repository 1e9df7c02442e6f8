# In a table of your own, a change that is refused at the cap gives revision 0 (open)

**Found by** a tester of the core and its connectors.

**Symptom.** In a table of your own, a change that is refused at the cap gives revision 0.

**Cause.** `Writer::in_turn` sets no revision when `settle` fails or the lock times out.

**Fix.** None has been made.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
