# The FlowSpec example's rules lapsed if it restarted while a load was refused

**Found by** a tester of the clients and connectors.

**Symptom.** A surge of routes had no room, and after `--life` the table was empty.

**Cause.** Only a load told the example which rules to renew.

**Fix.** Each rule's comment is a hash of its text. After a refusal the example lists the table, renews the rules that routes still give, and deletes the others.

**Test.** The case of this name, which failed before.

**Cost.** Each rule has a comment of 12 bytes.
