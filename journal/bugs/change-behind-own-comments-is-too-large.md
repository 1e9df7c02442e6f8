# A change that fitted was refused as too large behind the writer's own comments

**Found by** a tester of the fix of [own-stream-is-refused-as-outgrown](own-stream-is-refused-as-outgrown.md), which caused it.

**Symptom.** With a cap of 8 MiB, `rules apply` gave 32,000 rules a comment and then an action. The second change got `kTooLarge`.

**Cause.** The count rule by rule added 256 bytes to each rule with a comment on its way, however short the comment and whatever the rule's match.
After one unknown verdict, or `RuleClient::encode()` of one comment, it added them to every rule until the next load.

**Fix.** The client notes the lengths of the match and the comment that it has sent for each number, and counts the block that they and the rule's own can make together.

**Test.** `Rivals/OwnJoin.CostsOtherRulesNothing`, and the case of this name.

**Cost.** Until the next load, a client keeps about 64 bytes for each number whose verdict it did not hear. Past 262,144 numbers, the longest match and comment of the rest count for every other rule.
