# One log for each authority

## The problem

Coordinators with empty disks used to begin a log whenever they met. Revocations are kept with the log, so a cluster that had lost
its disks came back and admitted every key that it had revoked. Several checks guessed at whether a start was the first one: a host's
folder on the same machine, a replica in memory, and a copy of the revocations beside the certificates.

There is a limit to what any design can do. If `init`'s files are all that a first start needs, then a second start from the same
files, on new machines, has the same input and must have the same result. Only a further step by the operator, a file that outlives
the machines, or the clock can tell the two apart.

## The options

| Option | Why it lost, or won |
|---|---|
| A command `format`, run once the coordinators wait | It leaves no gap. But setting up a cluster would take one more command, and every script that runs `init` and then the agents would hang |
| `init` formats the coordinators' folders | It cannot reach other machines. On one machine, operators edit `state_directory` after `init`, or run `init` as another user, as four of our own tests do |
| `init` stays running, and gives the word over the network | The word is never in a file. But `init` often runs where it cannot reach the coordinators |
| A permit in the cluster file | 0.7.0 refuses an unknown key, and configuration management hands that file out again and again |
| **The authority is the permit** | Chosen. It needs no new file to hand out, and no new stored format |

## The design

The step that makes an authority founds one log. That step is `up`, `init`, or the first agent of a loopback cluster that issues its own
certificates. The coordinators carry the founding out at their first start, unless one of these holds:

- The authority is over a day old.
- The coordinator's folder has had a log.
- A folder of certificates has the file `founded-ID`. Each coordinator writes it, if it may, beside its own certificates and in the folder
  where the authority was made. The authority's certificate names that folder.

Each of three coordinators checks for itself before it agrees to a first start, so nothing is written to disks that are only unmounted.
The way to a new log is a new cluster, with a new id and a new authority.

## What remains

For one day, the files that `init` wrote are as good as a backup of the empty disks. They can begin a second log on three machines that have
none of the records above. That needs a revocation, the loss of every coordinator, and a new start from the first files, all within a day of
`init`. The revocations beside the certificates are kept for this case, and for disks that are all put back from backups.
[promises.md](../docs/promises.md#faults) states it.

A second look asked whether a new log could at least refuse the keys that were issued after the first one began. `host add` talks to the root, so its certificates could name their log. But clients' certificates
and renewals are issued with no cluster at hand, often before the first start, and the keys that `init` issues can name no log at all. That would close one way of three, so it was not built.

An operator's own authority may be of any age, so there the date of the coordinator's certificate counts.

## Cost

A cluster that is first started over a day after `init` needs `init` again, in a new folder. Deleting `state/` no longer resets a cluster whose
certificates lie elsewhere; `down --erase` does.
