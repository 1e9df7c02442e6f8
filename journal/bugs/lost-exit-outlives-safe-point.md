# A lost interrupt exit outlived safe points

**Found by** a tester of the tree and the read side.

**Symptom.** 1,000 lost exits were counted as 2, and `synchronize()` was refused.

**Cause.** The inlined safe point called the library only for a new number or a spent countdown, and a repair counted one error
for any number.

**Fix.** The inlined check also tests the bit that an interrupt sets. Each lost exit is counted, also when the processor is
destroyed.

**Test.** `tests/cases/host/lost-exit-outlives-safe-point` and `Miscount.EachLostExitIsCountedEvenIfNoSafePointFollows`.

**On the way.** Zeroing the countdown from the handler costs nothing, but the interrupted decrement can overwrite it. A wait with
a manual entry open is still refused, since it cannot tell a lost exit from a running handler.

**Cost.** One more load, from a line that the check reads already. One call of the library after each interrupt. Programs get the
fix when they are compiled again.
