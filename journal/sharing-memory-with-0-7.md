# Sharing memory with release 0.7.0

A smaller record once let 0.7.0 overwrite a coordinator's tables after going back. After that fix only the sizes of some records had been compared.
So every header of both releases was compiled with debug information, and each field's offset and size, each enumerator and each constant was compared. Each difference was then read for its meaning.

No field that both releases use has moved, and every new field lies where 0.7.0 leaves zeros or is ignored in its records. `tests/layout` now fixes those numbers.
It does not cover the records that are private to one source file, whose definitions have not changed.

Three meanings had changed, which no comparison of offsets shows.

| What 0.7.0 met | What followed | Now |
|---|---|---|
| The tidier closed a span by changing its pool's number, also before `upgrade finish` | A sweeper of 0.7.0 passed over the span. With the installed 0.7.0, all 10 blocks in 10 closed spans stayed live | The mark is the top bit of the span's epoch, which 0.7.0 ignores. No block stayed |
| After `upgrade finish`, the tidier can move an older table's blocks to shared spans | A reader of 0.7.0 that swept the table vacated its record, and left those blocks | Such a record still notes its shared spans, so this release sweeps it once more before it is opened again |
| A forest's `bool` became two bits | The byte's other six bits were not set, and 0.7.0 reads all of it. It only chooses between two ways to the same answer | They are zero |

For the first, opening all spans when the agent stops would have missed a kill, and a sweep by a reader during a pass. A list of closed spans in the agent's own memory would have added a lookup to every allocation.
The chosen bit has one cost: 0.7.0 keeps it when it reuses a span, whose holes this release then leaves alone until the span is empty or the tidier opens it.

Two differences were left. A writer of 0.7.0 does not clear a lane's gate, so if it is passed while paused, one free can wait for the gate of the lane's previous writer.
A barrier of this release no longer tells an exiting process of 0.7.0 that it has waited for long.
