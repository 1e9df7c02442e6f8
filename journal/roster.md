# A roster in the log, and seats by site

**Problem.** A member was known by its place in a file that every member had. Adding a host restarted every agent, only the last could be removed, and
raising the heap stopped the fleet. With hosts in three sites, 200 of 293 links crossed between sites.

## Ids

| Option | Why or why not |
|---|---|
| Random ids for all | Every stored ledger and domain names members by place, and would need a migration |
| The next free place | A host that is in the file but has never joined is unknown to the log, so its place could be given away |
| **Places stay, and the log gives ids from 100,000** | No migration, and no place can collide. Appending to the file by hand still works |

The price is that a place and an id are both plain numbers, and equal in most tests. Three uses of a place as an id showed only once a case edited
the file or added a host: the domain's mark of its member, the loader's greeting, and the answer to a survey.

The root keeps nothing for a command. It answers from its committed ledger and proposes what is missing, so the command repeats one request through any change
of root. A removal bars the id and the name together, so it needs no clock, and the name can be used again.

At first any certificate of the authority admitted an unknown peer, since a relay may be behind the log. An operator's own authority may sign much else, so
such a peer now needs a name that only this cluster's hosts are given, or a coordinator's word.

## The tree

A newcomer's file lists one host, so the default fanout can no longer come from the file. It follows the roster and not the members, since a host that
left and joined at a boundary would otherwise move half the tree each time.

| Gateways of a site | For | Against |
|---|---|---|
| One | One copy crosses | Its death sends all its children across to the root |
| **Two** | Its children move to the other, and nothing more crosses | Two copies. 333 hosts at a fanout of 10 need four levels, as with one |

In the simulator, 60 hosts in three sites have 4 links between sites, and 3 once a gateway is dead. Seats are ranks within a site, in the one stored list of
members. So a site's own last member must take an empty seat: any other would shift every later rank.

## The room

A join carries the host's heap, and writers use the smallest of the members'. Counting hosts that have left too would let one dead machine hold the room down
until someone removed it. A coordinator logs its heap only once some member's is larger, so a uniform cluster logs nothing more.

## Under load

The cases `hosts-added-under-load`, `hosts-removed-under-load`, `site-fenced-under-load` and `heap-raised-one-member-at-a-time`, with `STRICT=1`, on four cores of a
busy machine. No change was refused. Times are from due until in force, p50 / p99 in ms, at 50,000 replacements a second.

| Step | Before | During |
|---|---|---|
| One host catches up, 1,000 rules (two runs) | 10.5 / 22, 7.5 / 26 | 11.3 / 28, 11.6 / 26 |
| The same with a million rules | 11.5 / 27 | 13.2 / 30 |
| Two more at once, one of them killed, while a coordinator restarts | 11.5 / 27 | 23.5 / 61 |
| A host leaves and is removed | 9.7 / 22 | 10.0 / 27 |
| A host's heap is raised | 9.6 / 21 | 12.6 / 30, 11.5 / 33 |
| A coordinator's is | 9.6 / 21 | 18 / 474, 158 / 576, 12 / 34; a root that stops costs a takeover |

100 hosts were added at only 1,000 a second, since 103 agents fill four cores. p99 then went from 36 to 963 ms, with one newcomer killed, and was 149 afterwards.
That says little of separate machines.

## 10,000 hosts

Each simulated host had its own ledger of every member, which is quadratic. From 1,500 hosts on they now share one for each point of the log.

The first run never started. Every guest asked the root three times a second, which at 60 us a frame is over three cores. The root then heard its store too late,
and stepped down. A guest cannot simply back off, since a lone one must return within 2 s of a repair. So coordinators count the guests that ask, and tell each to rest 0.3 ms
for every one. Up to 1,000 that is no longer than before. 10,000 then joined in 13 s, of which 9 went to the requests made before any answer had come.

All 15 drills then held, with one seed. Frees flowed 0.6 to 0.7 s after each loss of the root.
