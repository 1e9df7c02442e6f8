# A change could outgrow its own blocks

**Symptom.** A change that gave a rule with a comment a longer match, and then replaced it again, got `kOutgrown` however often it was sent.

**Cause.** The client declared the largest block that the table had or an edit gave. The kept comment and the new match together were larger than either.

**Fix.** If a change replaces a rule again after giving it details, the client adds the longest comment to the block that it declares. The judge is unchanged, so stored records keep their verdicts.

**Test.** `Rivals.AChangeCountsTheBlocksThatItsEarlierEditsEnlarge`.
