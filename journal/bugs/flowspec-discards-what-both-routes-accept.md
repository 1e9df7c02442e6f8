# The FlowSpec example discarded what its routes accept, while loads were refused

**Found by** a tester of fixes.

**Symptom.** An accepting route was widened. Its old rule was deleted, the new one had no room, and the discard around it was renewed.

**Cause.** Each rule was kept or deleted on its own.

**Fix.** While a route that lets packets pass lacks a rule, each later discard whose destination holds its own is deleted.

**Test.** The case of this name, which failed before.

**Cost.** Those discards stop until a load is taken.
