# An expiry barred the revert of a change to a rule that it had spared

**Found by** The recorded history, in the first runs that had reverts.

**Symptom** `rules revert` said that a later expiry had touched the same rules, when it had not.

**Cause** An expiry names the rules that were due when it was proposed. The log spares one that has been given more time meanwhile. The revert went by the names.

**Fix** An expiry touches only the rules that it has deleted, both as the later change and as the one that is undone.

**Test** The case `spared-rule-of-an-expiry-bars-a-revert` failed before the fix.
