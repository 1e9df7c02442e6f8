# Watching changes

| Source of the changes | Against it |
|---|---|
| The coordinators' log | It has no verdicts, so a watcher would need a replica of its own to learn the revisions |
| A stream from the agent | The agent formats or buffers for each watcher, and must decide what to do with a slow one |
| A ring in the host's domain | Chosen. The applier copies each record that took effect, with 32 bytes before it, and never looks who reads |

A watcher checks after each copy that the ring has not lapped it. Each change raises its table's revision by one, so the revisions show both gaps and the repeats that a killed agent may write.
A watcher of a quiet table that is lapped by a busy one therefore loses nothing. An expiry's record names more rules than it may delete, so the deletions are drafted in the ring before they are made.

The ring takes a third of the heap's share for the agent, so no verdict changes. It is made of regions of 256 KiB, added during its first lap: a host with few changes has little memory in it.

On 3 busy cores with the host and its coordinator, `rules watch --json` printed all of a million changes that came at 570,000 a second.
The author adds its length and 2 bytes to a record. `rules apply` of a million replacements took 1.33 s with it and 1.31 s without, in one run each.
Under such a flood the ring's functions take 1.6% of the host agent's time, and at most 3.6% more for copying, whether or not anybody watches.
