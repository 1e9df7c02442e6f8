# A killed load took effect after a later edit

**Found by** A tester of the rule table.

**Symptom** `rules load` was killed, and an edit through the same host was then confirmed. The dead load switched after it, and the edit was gone.

**Cause** The agent looked at the loader's socket only every 50 ms, and the root switches on a report that may be older still.

**Fix** While its own load is staged, the agent looks at the socket before it takes records. If the loader has gone, they wait until the log has ended the load.

**Test** `tests/cases/classifier/killed-load-overwrites-later-edit`.

**Still open** The root cannot know of a death at the instant that it switches. So a load that is killed just then may still take effect, also after an
edit through another host, like any request whose caller dies. The manual of 0.4.0 promised otherwise; the open case is
`killed-load-overwrites-edit-through-another-host`. To close it, every host would have to ask the load's origin before it took a record.

**Cost** One `poll` for each turn of the origin's event loop during a load. After a loader's death, that host's records wait for one commit.
