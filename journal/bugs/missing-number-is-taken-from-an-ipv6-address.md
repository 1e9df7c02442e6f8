# An edit without its number took one from an IPv6 address

**Found by** a tester of the classifier and its clients.

**Symptom.** `insert 2002::/16 ::/0 ...` made rule 2002 for the source `::/16`.

**Cause.** A number's word ends at a colon or a slash.

**Fix.** A rule number must be followed by a blank or the end of the line.

**Test.** tests/cases/classifier/missing-number-is-taken-from-an-ipv6-address.

**Cost.** None.
