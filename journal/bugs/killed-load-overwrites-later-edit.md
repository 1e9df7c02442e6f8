# A killed load took effect after a later edit

**Found by** A tester of the rule table.

**Symptom** `rules load` was killed, and an edit was then confirmed. The dead load switched after it, and the edit was gone.

**Cause** The root switched on the origin's last report that the loader was alive, and that report could be older than the edit.

**Fix** The report now names the last record that the origin had before it looked at the loader's socket. The root switches only if the log has no later
record, so every record before a switch was sent while its loader lived. Once a switch is otherwise due, the root holds records back until the origin has caught up.

**Test** `tests/cases/classifier/killed-load-overwrites-later-edit`, `killed-load-overwrites-edit-through-another-host`, and
`ProtocolLoad.IsNotSwitchedToAfterRecordsThatFollowedItsLoadersDeath`, which must fail without that condition.

**On the way** The first fix made the origin hold its own host's records, which did nothing for other hosts. It is gone. It seemed that every host would have
to ask the origin before it took a record, but the root orders them all, and can ask once. A load whose loader is killed as it switches still takes effect,
before anything that is sent later.

**Cost** A field in each report, and a `poll` for each turn of the origin's event loop during a load. Under writes, records wait at each switch for one trip to
the origin and back. A hold ends after 0.3 s, and is tried again three times, each twice as long. A load whose origin stays over 2.4 s behind is then aborted.
