# How a verdict gets back to its writer

## The problem

A command judged its conditions on its own copy of the table, and committed the result unconditionally. Two rival replacements both
succeeded, and one's action was lost. Conditions are now judged at the record's place in the log, so the writer learns the outcome from a
replica, and must get the same answer if its agent dies in between.

## Options

| Where the verdict is kept | Why not |
|---|---|
| In the log, as a second record | A second commit for each change, to say what every replica knows |
| In the agent's memory | Lost with the agent: the resent record is found in the log, and nobody knows what became of it |
| In the application, as 0.3.0's ring of rejections | Each application writes it again, and absence read as success once the ring had wrapped |
| An array in the domain, one entry a record | 16 bytes and a store for each record on every host. Ten seconds at 500,000 a second are 80 MB |
| **Spans in the domain** | Chosen |

A span is a first position, a cause, a value and a step of 0 or 1. Records that take effect raise a revision by one each, so a batch is one
span, and noting a verdict is a comparison with no store. 65,535 spans take 1.5 MB. A position before the oldest span is `kUnknown`.

Every receipt now waits for the local replica, also for applications that reject nothing. A second kind of submission would have saved them
the time of one apply, and left a way to be told "accepted" of a record that was then rejected.

## A rejected record's handler

The host that runs a handler need not have applied its record: it may have inherited the handler after restoring a checkpoint.

| Option | Fault |
|---|---|
| The owner logs a cancellation | It may die first |
| No host passes the position until the cancellation is logged | Every host that applied it may be replaced by one that restored a checkpoint |
| An heir that does not know drops it, or runs it | A lost free, or one that should never have run |
| **Rejected tickets are part of the replica's state** | Chosen. They are kept until the log marks them handled, which the cap on handlers bounds, and checkpoints carry them |

The test of the heir failed as expected until checkpoints did.

## A client that outlives the log

A client kept the highest position that any agent had called in force. After the coordinators were put back to an older copy, positions
came round again, and new records were in force at once. Now it asks each new incarnation's agent whether the log extends the history that it
knew. If not, it refuses everything with `kLogLost`. Carrying on was the first plan, but `wait_in_force` takes a bare position, and cannot tell
a lost record's from a new one's. Failing those waits only until the new log had passed the old end would have looked like a hang.
