# A writer's second edit of a rule can be refused as outgrown while its first is on its way (open)

**Found by** a tester of the core and its connectors.

**Symptom.** A writer's second edit of a rule can be refused as outgrown while its first is on its way.

**Cause.** `BlocksOnTheirWay::add` notes the block of the edit's own details, and not of those that the rule keeps.

**Fix.** None has been made.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
