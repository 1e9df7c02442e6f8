# A writer's second edit of a rule was refused as outgrown while its first was on its way

**Found by** a tester of the core and its connectors.

**Symptom.** `rules apply` gave a wide rule a comment and then an action. The second edit got `kOutgrown`, with no load and no other writer.

**Cause.** The client noted the block of the first edit's own details. Joined with the match that the rule kept, the block was larger than that and than any in the table.
The fix of [change-outgrows-its-own-blocks](change-outgrows-its-own-blocks.md) covered only the edits of one change.

**Fix.** While a replacement that gives a comment or a wide match is on its way, the client adds the longest comment to the block that it declares. If it never hears the verdict, it does so until the next load.
The judge is unchanged.

**Test.** `Rivals/OwnJoin.*`, and the case of this name.

**Cost.** Meanwhile, each of that client's replacements counts about 256 bytes more against the cap. A change that would then take half the cap is [counted exactly](change-behind-own-comments-is-too-large.md).
