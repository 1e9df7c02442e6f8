# Verdicts come late when the load is just over capacity and commits are slow

**Found by** A test: the fleet's `overload.toml`.

**Symptom** On 110 machines at 500,000 records a second, 0.16% of verdicts took 1 to 1.3 s. It needs no fleet: with four hosts, commits of up
to 80 ms and 1.4 times the load that a replica can apply, 12% took 1 to 1.35 s. With quick commits the longest was 0.92 s.
With the store running for only 12 ms in every 62, verdicts took 2 s and nothing was refused.

In the fleet's flood with the root killed, a reader was named. That report was true: the reader had waited for its core
for over 1 s inside one section, and a paused reader must be named.

**Cause** Two, both read in the code.

- Waits that are bounded one by one add up: 0.5 s in the agent for a client that has not yet been refused, the root's queue and a
  commit, and up to 0.6 s by which the root runs ahead of the replicas when commits are slow.
- A replica that spends over 275 ms on one batch counts as stuck, and no longer sets the pace. Slow commits make batches that long.

**Fix** A steady client's wait in the agent shrinks by twice the time that its host's replica has lately needed, beyond 50 ms. In 11 runs of the case the longest verdict took 0.61 to 0.77 s.
It does nothing for a host whose own replica is quick, and the fleet was not run again.

**Test** `tests/cases/members/verdicts-late-just-over-capacity`.

**On the way** One attempt took the time that answers had lately needed out of a record's wait in the agent, and
called a replica stuck only after three times its last batch's time. With quick commits the longest verdict fell to 0.86 s, and in the 2 s
set-up to about 1 s. But with commits of 80 ms some still took 1.0 to 1.4 s. It also refused up to a third of a load
of 0.64 times the capacity, of which the present code refused none. Each figure is of one run on a busy machine. The attempt was not kept.

A second attempt counted the whole time of an answer. It passed the case, but in the simulator a store with commits of 100 ms then refused a load that it could carry.

**Cost** The case has 6,100 to 7,200 refusals of 21,600, where it had about 5,000.

**Open** `tests/cases/members/verdicts-late-on-a-quick-host`, which is expected to fail, has one slow replica and three quick ones. On a busy machine 4% of its verdicts took 1 to 1.8 s.

Since then the wait in the agent also leaves time for answers that stay slow. And a replica whose last batch took long counts as stuck only after up to 550 ms, so it keeps
setting the pace. With five copies on four cores, both cases then passed 5 of 5, where `verdicts-late-just-over-capacity` had passed 1. Such a replica holds writers 275 ms longer if it does stop.

[A window for each client](../fair-queues.md) eases the open case, but does not close it, since a quick host's window does not see another host's slow replica.
With four copies on four cores, it failed 3 of 8 runs with verdicts of up to 1.2 s, where 0.7.0 failed 5 of 8 with up to 1.8 s. Run alone, it passed 4 of 4.

The wait in the agent now [follows the host's own answers](../fair-queues.md#one-rule-for-refusing), which a slow replica elsewhere also delays. Run alone, the open case's longest verdict took 0.54 s.
With five copies on four cores, a variant of that rule still failed 4 of 20 runs, with verdicts of up to 1.2 s, where 0.7.0 failed 2 of 5. The root's lead over the slow replica alone can take 0.6 s, so the case stays open.

Later it passed 18 of 18 runs with four or five copies on four cores, and failed about half with six. In the one that was traced, the shared disk made commits take 0.3 to 0.7 s. A record had then waited 0.5 s in the agent, or sat at the root through two such commits.
In the simulator, with one slow replica and 1.4 times its load, no verdict is late with commits of 80 ms, and most runs have one with commits of 250 ms. [A steadier credit](../floods-and-neighbours.md#a-credit-that-one-batch-could-raise) does not change that.
