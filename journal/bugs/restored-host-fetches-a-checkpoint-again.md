# A host that had just restored a checkpoint fetched one again

**Found by** Reading the code. It cost only time and bandwidth.

**Causes** A restore did not count as a renewal of the cache, so the next checkpoint could be fetched at once.
And a host that lags gives up any file that is not whole, which a restored one is not until it has been flushed. That host then had no cache, and fetched one later.

**Fix** A restore starts the usual rest, and its file is never given up for lagging.

**Test** `HostCaches.KeepTheCheckpointThatALaggingHostRestoredAndDoNotRenewItAtOnce` failed 5 runs of 5 for the first cause. It did not show the second, which needs a slow flush.
