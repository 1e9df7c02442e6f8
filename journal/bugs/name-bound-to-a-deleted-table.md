# A host that was behind took a name for a deleted table

**Symptom.** After a table was deleted and created again, a command through a host that had applied neither record said that there was no such table.

**Fix.** A client of a named table catches up before it looks for the name, and not only when the name is missing.

**Test.** `Mitigation.AHostThatIsBehindTakesANameForTheLatestTable`.
