# When the store goes back to an older copy

A host whose replica is ahead of the log refuses it. Reading the code found three ways to remember a lost history
without being ahead of the log. Each now has a test that failed before its fix.

## A Grant's word

The root tells a writer at once that its records are committed, so that the writer's credit comes back before the batch
does. The writer took that for final: it neither resent those records nor asked about them. If the store lost the batch
before any replica had it, every later record waited behind the gap for ever.

| Option | Verdict |
|---|---|
| Forget what was committed when the epoch changes | Wrong. A store that goes back repeats its epochs |
| Forget it whenever the route breaks | Correct, but each change of parent would resend a window and stop the writer until an answer came |
| **Probe while any sent record has not shown in a batch, and believe the answer over earlier Grants** | Chosen. A stale answer costs one resend, which the root drops |

## A gate ahead of the log

A replica frees whatever is retired at or below the position that it was last told. If that is ahead of the log, new
records are freed without waiting for other hosts.

The suspect was the news of frees that overtakes a backlog. It is innocent: it is cut to the end of the batch before, so
it never passes the replica, and a replica that is ahead refuses the log. The culprit was the replay of a cache. It frees
as it goes, and if it then fails, the replica counts as empty. In the test, a host joined a shorter history at position
85 with its gate at 405.

| Option | Verdict |
|---|---|
| Free nothing in a replay | A long cached log retires more than the cap |
| Count the replica as being at the cache's end | A damaged cache would make a coordinator write a new checkpoint, of up to 12 GB |
| **Keep the furthest release in the domain, and admit no reader until the replica has passed it** | Chosen. It is one check, whatever the path, and costs nothing in the same history |

## A cache of two histories

The cluster confirms only the cache's end. Files were checked one at a time as they were replayed, so those of a lost
history could be freed through before the seam was found. The first batch of each file is now checked before any is
replayed. Checking every byte first would read up to twice the checkpoint's size again, and prove no more. A discard that
fails, which is how two histories came to share a folder, is now repeated before anything is added.

## A disk that holds its own removal

The simulator of etcd's restart failed for one seed in 28,000, which is one run of CI in 14. A coordinator asked for its
old member's removal, so as to rejoin; its disk was then put back to a sealed copy, which a peer vouched for; the old member ran again, and
received its own removal; and all three lost power. That disk was as advanced as any, so it was chosen to restart alone, as a
cluster with no member, for ever. Real etcd does the same: it ends as it starts.

Preferring another disk only on a tie would not do, since the removed member may have led last. Rewriting the entry means
rewriting the log's checksums. The folder is now set aside like a damaged one. It is the one disk that may be old, so the others hold
every acknowledged write.

## The check on ageing

"A takeover takes longer" failed for 6 seeds of 20. A takeover took 205 ms both when new and after 320 epochs, except when the
killed root was also the store's leader. Then it waited for an election, whose length the model draws from 500 to
1,000 ms. A mean of twelve takeovers held none, one or two of those, and so ran from 228 ms to over 330. The check now moves the
store's leader away first. Both means then lay between 226 and 230 ms for 30 seeds of 30, so the unchanged limit of a fifth is
46 ms, where it was up to 59. A planted wait of 1 ms for each epoch is caught.
