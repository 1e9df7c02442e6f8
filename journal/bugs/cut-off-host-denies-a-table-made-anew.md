# A host that had been cut off denied a table that was there

**Fixed.** The audit's `operators-away` found it on 0d15ae1 with seed 68970. The case is `classifier/cut-off-host-denies-a-table-made-anew`.

**Symptom.** A table was deleted and made anew while a host was cut off. `rules insert` then began on that host, and after the heal said "there is no such table", with status 2. Nothing was lost.

**Cause.** A client catches up before it binds a name to a table. With no root it goes on with the host's own table, so that lookups still work. It then took that table's end for the end of the name.

**Fix.** A client that could not catch up says that its host was behind, and its receipt is `kSessionEnded`, which asks for a new client. Refusing to make the client would have ended lookups on a host that is cut off.
Binding it again would have changed what `table()` returns under its callers.
