# What proves that a host's earlier readers are gone

## The problem

A host that comes back with a new domain must not release its old incarnation unless that one's readers are dead. A
wrong yes frees live memory on other hosts' word; a wrong no only waits for an operator's fence.

## Options

| Evidence | Why not alone |
|---|---|
| The same name or address | A replacement machine has both while the old one may still run |
| A different boot id | Any other machine has one |
| The same `/etc/machine-id` | Clones of one image share it, and clones of a running snapshot may share the boot id too |
| The old segment's name is gone | Readers keep an unlinked segment mapped |
| No process in `/proc/*/maps` has it | Misses other users' processes and other namespaces |
| A hard link to the segment, to test its lock later | Keeps gigabytes allocated after an operator removes the domain |

## Choice

The same machine means the same machine-id and the same random token in the member's folder. On it, the readers are gone if
the boot id has changed, or if `/proc/locks` no longer lists the old segment's inode. Every mapping of a domain holds an
open-file-description lock, which the kernel lists for all users and namespaces until the last mapping ends. The agent
checks that its own segment is listed, so an unreadable list proves nothing.

So a host with an empty disk always needs a fence.

We had thought of the folder as fixed to its machine. The audit moved one, as an orchestrator moves a volume away from a node that
is cut off, between two machines whose ids were both empty: 61,010 early frees. An id baked into a container's image does the
same. So a changed boot id now counts only with a well-formed id, read in the first pid namespace or from a mounted file.

A disk cloned to a second machine still counted as a reboot. The proof now also needs the same firmware UUID. Only root may read that, and small
virtual machines have none, so a network card's permanent address stands in. A cloud can move that with the volume, so the root adds a check that needs
no identity: it refuses the proof if it heard the old incarnation after the new kernel booted.

A restarted container's fresh `/dev/shm` gave the new segment the old one's device and inode, and the agent took its own lock for the old readers'.
The kernel gives those numbers out again only once the old file has gone, so their being equal is itself the proof. Two containers can also swap numbers, so
each mapping locks one byte at an offset made from the domain's id, and the proof looks for that offset.

A fenced incarnation that returns has its reader processes killed. A flag that readers check would cost an instruction in
every section, and would not stop a reader that is already inside one.

Each read of `/proc/locks` can wait for the kernel's own grace period. On a crowded machine that stopped an agent's event loop
for up to 9 s, so the reading has its own thread, and [a join waits 5 s for it at most](bugs/slow-lock-list-delays-join.md). One reading at the start would have taken it off the path of a restart, but
could vouch for an incarnation that began later.
