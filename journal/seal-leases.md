# Seals that expire

## The problem

A witness confirmed a seal at any later time, unless it had heard from that coordinator since. The operator's word lets the sealed disk run without the witness, and
[a backup of that disk then lost changes](bugs/seal-outlives-a-vouch.md).

Three things are wanted: a clean reboot needs no person while the third coordinator is gone, a true word works while the witness is gone, and an old disk loses nothing.
No exchange of messages gives all three, because the witness hears nothing in either run. With a clock they hold together exactly if the word waits for longer than the reboot may take.

## The options

| Option | Verdict |
|---|---|
| Refuse the word for a sealed disk | A cluster whose witness is really dead would never start |
| The witness forgets its tokens when it finds that it was paused | It passes the case, and does nothing for a witness that was cut off |
| Tie the seal to the files' inodes, as a mark is | It stops a copy of the files, but not a snapshot of the disk |
| Ask the operator to declare the witness dead too | One more thing to get wrong in an outage |
| One lease | At 30 s no real server reboots within it. At 15 minutes, every word after a clean stop may wait that long |
| **A short lease if the others can do without this member, and a long one if not** | Chosen |

With a majority beside it, a member needs no seal, since it can rejoin. The short lease only spares a quick restart the copy. The long one is given when the seal is what keeps the cluster
from needing a person. A word waits for that one only after three events: one coordinator is gone, the witness goes during the reboot, and the first returns.

One run is worse than before. A coordinator dies while another reboots for over 30 s, and the survivor is the witness. That now needs the word, as it always did when the witness was the one that died.

## The details that matter

- **The lease is anchored in the witness's answer.** Counting from the last question would not do: a paused witness finds an old question in its socket when it wakes. Each answer has the witness's clock,
  the seal stores that reading plus the lease, and the asker presents it. The reading was taken before the seal was made, so a wait that begins later outlasts it.
- **The disk remembers a seal that it has taken,** until etcd runs. Otherwise a crash between the reading and the word would skip the wait.
- **A seal beside a mark does not expire.** The mark shows that no agent on this machine has read the disk. Only a copy on another machine could have had the word, and the operator must then never start the original.
- **A seal does not make a disk whole.** While the witness's agent is paused and its etcd runs, the coordinator can lose its disk and join as a new member, and nothing tells it to wait. The backup is then still a true copy of the *old member*,
  which Raft can bear. But a restart on a word for the witness would count it as holding all that the *coordinator* had acknowledged. The simulator lost a write that way, which is now the planted bug `seal_makes_a_disk_whole`.

## What it rests on

The witness's clock must run at least nine tenths as fast as the other's, which [the promises](../docs/promises.md#faults) already trust. It is `CLOCK_BOOTTIME`, so a paused process and a sleeping machine count.
A virtual machine that is paused with all of its clocks does not. Release 0.7.0 sends no clock and waits for nothing, so its seals are as before.
