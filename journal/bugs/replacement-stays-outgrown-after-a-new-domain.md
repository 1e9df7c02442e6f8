# A replacement stayed `kOutgrown` once its host had a new domain

**Found by** a reader of the code.

**Symptom.** A `RuleClient` outlived its host's domain, and another writer made a rule larger. A change of that rule that was large beside the cap was refused as
`kOutgrown` however often it was sent.

**Cause.** Such a change counts the blocks of the rules that it names, and read them from the old domain.

**Fix.** A client that learns from a `kOutgrown` that its domain is old reads them from the host's present one.

**Test.** `Rivals.AClientThatOutlastsItsHostsDomainLearnsOfLargerBlocks`.

**Cost.** That client opens the domain for each such change.
