# Checking a grace period across hosts

## The problem

The promise spans hosts: nothing is freed anywhere while a reader anywhere can hold it. Each host's checker sees only
its own replica. A tracker that wrongly skips a silent host frees on the *other* hosts, where every local check
passes, and the skipped host later applies the log and frees in perfect local order. Clocks cannot be compared, since
skewing them is one of the faults.

## Options

| Option | Catches a skipped host? | Cost |
|---|---|---|
| One checker for all hosts' streams | Yes, with a common order, which is what is missing | Every read crosses the network |
| Compare wall-clock stamps at the end | Not under skew, and it raises false alarms | None |
| Tell each host's checker how far any host has freed | Only if the news reaches it while the old section is open. It cannot cross a real partition | One number a heartbeat |
| Bound both events on one clock, by messages | Yes, after the heal | One sample after each gap |

The last two are both in use. The director hears of a free after it happened, and a host hears the director's time
after it was read, so both bounds favour the tracker and neither can raise a false alarm. Only clock rates are
trusted, to 0.1%. A sample is taken when a host is about to apply a batch after a gap of 100 ms, which is the first
thing that a skipped host does when it returns. With the `broken-star` lease, a paused host is caught by the bounds
under `--check inline`, where there is no external checker at all, and a stalled reader is caught by its checker.

The blind spot is the age of the director's news, up to 0.4 s. A lease shorter than the fault by less than that passes.

## Exactly once

The first plan had replicas stream the serials that they applied to the director. That shows that a record was applied
at some time, and would miss one that a power cut later took out of the log. So the serials are part of the replicated
state and travel in snapshots, and only the final replicas are asked. Serials are kept as runs, so 1.7 million take a
few dozen entries. The price is 8 bytes on a record of about 9, which the baselines carry too.

## What went wrong

- The first run reported 18,510 violations, all false. The checker was told the position of each update, but joins
  take positions too, so "position 4 is freed" looked like news of something this host had not applied.
- A host that joins late applies thousands of records before anyone reads, perhaps from more than one snapshot. Making
  the checker follow that was dropped: it starts from the table as it stands at the join.
- A member that loses power loses its checker's verdict with it. Readers' own findings are now sent at once. A drill
  that cuts every machine's power therefore checks the reads before it only inline.
- "Frees flow again" is measured to the first free, which hides a backlog. On an overloaded machine frees flowed 1.5 s
  after each heal while they ran 20 s behind. The slowest free through each fault is reported beside it.

## Who injects faults

A director that ordered faults would be running commands over the network, and could not reach a host that it had cut
off. Each member's supervisor draws the same victims from the seed instead, and strikes itself. The only thing that it
cannot work out is who the root is, which the director's bulletin says. Local runs use the same supervisors, so the
code that runs on real machines is the code that the tests run.

## Running the agent program itself

The timed runs used to link the agent into the runner, around a replica that recorded every edit. That is not what a customer starts, and the
record-keeping was charged to the agent. With `--check inline` each member now runs `gracetree agent`, and a process beside it asks through the
installed client and reads the member's domain.

| Check | From outside |
|---|---|
| Retire to free | The domain's gate is polled. A client's `when_in_force` would be exact, but has the agent wake that client for each batch, on every host |
| No host is skipped | The agent's position is read from the domain. The observer is not paused with its host, so it sees the lag while it lasts. A test fences a host that is only paused, and the run fails for it |
| Accepted once | Only by count: the table's revision against the receipts. A loss and a repeat would cancel, and a killed writer leaves no upper bound |
| Reports | `status` is asked of the root each second, and each 0.1 s during a fault, since the answer lists every host |
| Equal replicas, no leaked block | As before |

Three things need code inside the agent, so `--check every-read` keeps the wrapper. The external checker must hear of an edit *before* a reader
can see it, and of each free as it runs. The serials that a replica has applied must travel in its snapshots. And a freed rule can be poisoned only by
the process that frees it. A `partition` needs it too, since without privileges nothing outside can drop one peer's frames.
