# Catching up on a table that takes minutes to copy

## Problem

An empty host needs a checkpoint of up to 12 GB, and then the log since. It must not hold up frees, and the log must
stay bounded meanwhile.

## Who keeps checkpoints

| Option | For | Against |
|---|---|---|
| Every host | A reboot needs no transfer | 1,000 busy one-core machines each write the table every minute or so |
| Three hosts that the root picks | Coordinators stay small | The choice must follow leaves and fences, and a snapshot stalls that host's applying, and so every free |
| **The coordinators** | Always three disks, off the path of the grace period | Each needs memory for a replica, and the root has two more children |

The second was designed first, with transfers inside the protocol. The third removed all of that. None was timed.

A checkpoint holds no protocol state. The ledger is saved in the store every few megabytes of log, which also keeps a
takeover short, and a new agent gets it from its parent. The ledger may be ahead of the host's log, since the log holds
only accepted records and applying them needs no ledger.

## What failed

The first version fetched the checkpoint and then asked for the log. The root held back trimming for it until the log
was three quarters full. In one chaos run a restore took longer than that, and the host restored 43 times in a row
without ever joining. At real sizes the margin is as thin: 450 MB of spare log lasts 140 s at 3.2 MB/s, and 12 GB takes
120 s to copy at 100 MB/s, before any rebuilding.

Holding the log longer would refuse writers for the sake of a host that is not even a member. Instead the guest now
follows the log from its oldest batch while it fetches, and keeps up to 1 GiB in memory. In the test, a 20 s restore
against a log that lasts 5 s joins after one fetch, and no other host's free takes over 100 ms.

The same campaign found two errors of identity. A 3 s old `Attach` made the root tell a healthy member that its log
differed, so refusals now repeat the position that they are about. And a keeper that rebooted with an older disk within
one timeout reused its link number, so the root ignored its reports as stale for ever.

## On real processes

One run on a shared, loaded 32-core machine: two hosts and three coordinators, each with a 12 GB generated table, mutual
TLS, 50,000 replacements a second, and one host wiped. It rebuilt its starting table, replayed 3 million records from the
store in 10 s, and joined. The other host's p99 retire-to-free, second by second, was 48 to 58 ms meanwhile and 57 to
74 ms afterwards. The log had not been trimmed, so this did not fetch a checkpoint.

## Fetching the file

The first version asked any coordinator, the root too, for one megabyte at a time, and served everyone at once. With 1,000
hosts that is a gigabyte queued in one agent, and timeouts for all. Now four blocks are in flight, a standby serves eight
hosts at a time, and the root serves only if no standby can. Fetching 2 GB took 10.7 s before and 2.6 s after, in one run
each on a heavily loaded machine; [12 GB](earlier-figures.md#recovery) went at 1.2 GB/s.

Hosts do not pass checkpoints on to each other. That would let a whole fleet reboot in logarithmic time, but a host keeps
no file to send. They do [pass on the log](power-loss.md).

A guest that the root sent to a relay without its part of the log waited 0.3 s before asking again, three times over.
That alone put one restart past 2 s. It now asks again at once.

## When a coordinator counts as back

`standby` first meant that a coordinator voted and had the untrimmed log. The audit replaced all three disks in turn, as the
manual says, with checkpoints of 2 GB. Each was wiped before the one before had finished copying, and no checkpoint was left
anywhere. With small replicas the copy had always won that race. Now a coordinator is `starting` until its checkpoint reaches the
start of the log, even if it leads. Keeping it from leading would have delayed frees, which need no checkpoint. One whose replica
outlived its disk has nothing to copy, so a keeper also writes a checkpoint as soon as the log is trimmed past its last.
