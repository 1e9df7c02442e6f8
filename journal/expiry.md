# Expiry

A rule must go at one revision on every host, so its expiry is a record. The record lists keys, and each replica deletes those whose stored deadline is not after the record's logged time.
That condition alone makes renewals win, and makes it safe to lose a record, repeat it, or send it from a replica that is behind.

## Who proposes

| Option | Against it |
|---|---|
| Each host, through its own client | Every host keeps an index of deadlines, and must guess the root's clock. A thousand hosts need a ranking so as not to propose a thousand times |
| A record with only a time | Every host keeps the index, and a deletion of a million rules is one change |
| The root's replica, in a run with no session | Chosen. Hosts keep nothing. See [how it goes on during checkpoints and switches](frozen-checkpoints.md) |

The index is a heap of hints, which a new root builds by reading each table that has deadlines. A rule is looked up when its hint comes due, so a renewal only adds a hint.
When hints outnumber deadlines by two to one, they are purged. A proposed rule comes due again after 0.5 s, which is all the handling of lost records.

## Loads

The aim was to leave out what has expired by the switch. Neither store can take rules out of a finished table, and building again at the switch would stop the applier.
So the load's own logged time counts, which every replica knows before it builds. A rule that expires during the build is deleted by the next record after the switch.

## Figures

Records of 1,024 keys go out at least 2 ms apart. On one host with its coordinator, on 3 busy cores, a million rules with one deadline were gone after 4.0, 4.2 and 4.5 s.
Meanwhile 138 `replace` commands on another table were all accepted, and the slowest took 34 ms.
