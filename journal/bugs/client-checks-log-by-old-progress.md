# A client could miss the loss of its last confirmed change

**Found by** Reading.

**Symptom** If the agent ended just after a receipt, and the log then lost that change, the client went on under the next incarnation without `kLogLost`.

**Cause** The client asked whether the log extends the last progress that it was told. The agent sends progress after the receipts, and not at all to a client that is slow to read.

**Fix** A receipt raises the client's `accepted`.

**Test** `PlayedAgent.IsAskedWhetherItsLogHoldsTheLastReceipt`. It was not shown on a real cluster.

**Cost** None.
