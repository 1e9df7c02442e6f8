# Who may refuse a record

## Problem

Writers need two things that pull apart: a retried record is accepted once, and a refused record is never accepted.
If the root refuses a record at the cap, a copy that was delayed in the network, or resent to the next root, can be
accepted after the writer has been told no.

## Options

1. **Log the refusals.** Exact, but a refusal is needed most when the log is full or has no quorum.
2. **The root refuses, and remembers.** The memory dies with the root.
3. **Only the origin refuses, before sending; the root only delays.** Every host has the ledger, so it knows the retired
   bytes as of its last batch. Chosen. Several origins can each admit up to the room that they see; the root holds the
   excess until there is room, so the cap itself is exact.

The cost is that a record sent just before a cap or a partition has no verdict until that ends.

## Resends through a restarted agent

The first interface left this to the driver, which would have had to keep its queue in shared memory. Clients already
number their records, so the ledger now keeps stretches of (client's number, position). A new agent first commits a
record that bars its predecessor's session. From then on its own ledger answers each resend for certain, and the root
needs no lookup for each record.

The table is bounded, and the first version treated an evicted client as new, which would apply its resend twice. No
simulated run has enough clients to show it; it was found by reading. A resend from a client that may have been evicted
is now answered "unknown".

## What the simulator found

A leaving host waited for its last records, and stopped running handlers at once. Those records were held at the handler
cap, which only its own handlers could relieve. Two of about 550 chaos runs hung there.

## A record committed twice

The audit found it in 0.2.0, in 1 of 98 runs on starved cores. A client outlived its host's domain, and resent through the
next incarnation while its first copies waited in a slow relay. The record that starts a session bars only the sessions
of its own incarnation. The simulator had missed it because a new incarnation always came with a new client.

| Option | Verdict |
|---|---|
| The root drops what the ledger has already | The second copy may be the live session's, and dropping a run blocks all after it |
| A join bars every earlier incarnation of that name | Exact answers. But a dead guest's late join would bar the live host, and the bar must outlast the joiner, which changes the ledger |
| The client answers "unknown" for what it sent to another incarnation | Leaves programs that are already linked at risk |
| **The agent answers "unknown" for a resend, while a namesake is a member** | Chosen |

A host that can prove its predecessor gone removes it before joining, so its clients still get exact answers. The price is
that an unknown record may land after its client's later ones. The table used to ignore such a record, and would have
called a further resend of it refused; it now calls it forgotten. Chaos has the fault, and the old behaviour is a planted bug.
