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
| The segment's lock is missing from `/proc/locks` | The list is no snapshot, and reading it [took 90 s](bugs/proof-by-lock-list-outlasts-tests.md) beside other programs' locks. Releases up to 0.6.0 used it |
| A lock on a small file beside the segment | A logout that empties `/dev/shm` removes that too, and somebody has to clear it away |

## Choice

The same machine means the same machine-id and the same random token in the member's folder. On it, the readers are gone if
the boot id has changed, or if the old segment has no name and nobody holds its lock on the directory that it was in. A directory cannot be
mapped, so only a descriptor keeps that lock. It lies in the private table of the handle's sentinel thread, where `closefrom` cannot reach it.

A domain of an earlier release has no such lock. But a tmpfs counts its inodes, so if all of them have names, a removed segment is gone.

So a host with an empty disk always needs a fence.

We had thought of the folder as fixed to its machine. The audit moved one, as an orchestrator moves a volume away from a node that
is cut off, between two machines whose ids were both empty: 61,010 early frees. An id baked into a container's image does the
same. So a changed boot id now counts only with a well-formed id, read in the first pid namespace or from a mounted file.

A disk cloned to a second machine still counted as a reboot. The proof now also needs the same firmware UUID. Only root may read that, and small
virtual machines have none, so a network card's permanent address stands in. A cloud can move that with the volume, so the root adds a check that needs
no identity: it refuses the proof if it heard the old incarnation after the new kernel booted.

A restarted container's fresh `/dev/shm` gave the new segment the old one's device and inode, and the agent took its own lock for the old readers'.
The kernel gives those numbers out again only once the old file has gone, so their being equal is itself the proof. Two containers can also swap numbers, so
each handle locks one byte at an offset made from the domain's id, and the proof looks for that offset.

A fenced incarnation that returns has its reader processes killed. A flag that readers check would cost an instruction in
every section, and would not stop a reader that is already inside one.
