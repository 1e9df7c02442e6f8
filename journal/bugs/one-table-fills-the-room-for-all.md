# One table's writer could block an emergency rule in another table

**Found by** a tester who gave two teams a table each.

**Symptom.** A client that may write only its own table filled the shared room. Another table then refused an emergency insertion, and the message told its owner to delete rules.

**Cause.** `--emergency` could pass the room only where it was held by old tables, and never where live tables filled it. Nothing limited one table.

**Fix.** From `upgrade finish` on, emergencies have a reserve beyond the room, of which one table can take only a part. Tables can have quotas, and a refusal names the table that
takes the most room. [quotas.md](../quotas.md) has the design.

**Test.** The case of this name, and `Quotas.NoTableCanBlockAnothersEmergencyRule`.
