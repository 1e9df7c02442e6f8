# Membership as one word of the domain

## The problem

A host's state was kept three times: in the agent's ledger, in the protocol's state machine, and in each client. None of them bound a reader.
Readers began before a join and after a leave, and `wait_until_joined` said yes while a leave waited for a root. It also said no for a member whose
agent was down, though its readers were safe.

## Choice

The domain's word is the only state. The agent changes it, clients are told it, and a client with no agent reads it.

- **A leave closes first, and counts then.** An agent can die between the two. Its successor cannot tell by counting again whether the leave was
  sent, since a processor that is turning back at the door shows as a reader for a moment. So "closed but not counted" is a value of its own, and
  the successor reopens it.
- **Only busy readers stop a leave.** 0.3.0 asked for every processor to be offline, because an idle one could become busy unseen.
- **A new incarnation waits until no reader is left.** That one rule covers a reader that opened the domain before the first agent, and one that a fence
  could not kill.
- **A fence kills by namespace, number and mapping,** through the process's open `/proc` folder. By number alone it spared a reader in a container and
  killed a stranger outside.

Replicas written for 0.3.0 apply with ordinary processors, which would wait at the closed door for ever. They are exempted by the thread that uses
them, and the mark is kept in their place in the domain. The old test, of thread ids, also exempted another namespace's reader.

## Whose domain it is

A copy of a cluster's folder has the same cluster id, token and domain names as the original, so nothing in it shows that it is a copy. The domain
records its folder instead. The inode alone would refuse a folder put back from a backup, and the path alone one that was moved or is mounted
elsewhere in a container. A copy has neither.

A folder takes its application's name only when the log has that name, and the log takes it from the first host that joins. Naming either at an agent's
start was the first plan. One stray `gracetree up` on an upgraded cluster would then have locked the real agents out for good.

## The fencing program

It was run on `now` minus the start of a silence, so a root that thawed counted its own frozen time. It now counts only ticks less than a second apart,
up to the store's last confirmation. A limit on how many hosts are silent at once was not enough: each fence shrinks the fleet, so a slow spread
would take every host in turn. Those powered off therefore count as silent until they are back. A new root forgets them.
