# Journal

Each file records one design decision: the problem, the options that were tried with their numbers, and why one was chosen.
Entries describe the code as it was when they were written. [bugs/](bugs) has a file for each bug, and [leads.md](leads.md) lists
suspicions that nobody has followed up. The designs that lost are in [experiments/](../experiments).

## The host library

- [What the slowest frees wait for, and the hypervisor's ticks](beats.md)
- [The concurrent map](concurrent-map.md)
- [Pins](pins.md)
- [Stacks of stalled readers](stacks-of-stalled-readers.md)
- [Closures during an exit](closures-at-exit.md)
- [The last to report climbs](climb.md)
- [How `<gracetree/rcu.hpp>` and the C interface sit on the tracker](compat-layers.md)
- [Frees and a heap that survive a kill anywhere](crash-safe-frees.md)
- [One mark for a thread of the default domain](default-domain-threads.md)
- [Making the write path fast, and the miss on bare retirements](fast-writes.md)
- [Readers that take turns do not climb](gathering.md)
- [liburcu's interface as a layer over the default domain](liburcu-headers.md)
- [Processors that idle briefly stay in the tree](lingering.md)
- [The fewest timers that still name a stall](night-timers.md)
- [What three idle coordinators cost](idle-etcd.md)
- [Closures, deferred calls and the first section](deferring-cheaply.md)
- [DPDK's RCU on a domain](dpdk-layer.md)
- [Servers, DPDK and the idle machine: each target and its figure](host-targets.md)
- [Where a segment's pages lie](memory-nodes.md)
- [Membership as one word of the domain](membership-word.md)
- [What the models are made of, and what they found](models.md)
- [One default domain a process](one-default-domain.md)
- [Avoiding preemption inside sections](preemption.md)
- [Proofs of death, rescuers, and reports that cannot be lost](proofs-and-reports.md)
- [Seats: the tree holds places to sit, not processors](seats.md)
- [Telling a copy from its segment, up to 0.7.0](segment-copies.md)
- [Exports in place of judging copies](segment-exports.md)
- [Opening the last release's segment](segment-upgrade.md)
- [The tail that preemption leaves: the kernel's tick](ticks.md)
- [Turns by timetable](timetable.md)
- [Turns as a queue](turns-as-a-queue.md)
- [Turns on a contended core](contended-cores.md)
- [One slot with two addresses](two-handles.md)
- [Who runs a writer's frees](who-frees.md)
- [Whole structures, extents, and memory that goes back](whole-structures.md)
- [What a report costs when one thread carries 171 processors](wide-reads.md)
- [Shutting out running programs of earlier releases](segment-format-4.md)

## The rule table

- [What a replacement costs a replica](applying-replacements.md)
- [The heap's side table lies in slices](side-table-in-slices.md)
- [A burst of one moment, that ends](bursts.md)
- [A table that has aged](classifier-age.md)
- [Whole changes, growth and paused writers](classifier-changes.md)
- [A large table whose matches keep changing](classifier-churn.md)
- [Decision trees that are edited in place](classifier-forest.md)
- [Lookups: one wait for each step, and a sieve for block lists](lookups-second-pass.md)
- [Lookups: worn trees, short bursts, and what the phase costs](lookups-third-pass.md)
- [Loading a large real policy](loading-policies.md)
- [Edits and loads of large policies, and a fourth look at lookups](edits-and-loads-of-policies.md)
- [The classifier's index: one block a rule, and no locks](classifier-index.md)
- [Batched lookups: page walks and instructions add up](classifier-lookups.md)
- [Applying records quickly](classifier-replicas.md)
- [A room that every replica can keep](room.md)
- [Quotas, and a reserve for emergencies](quotas.md)
- [One rule for capacity](capacity.md)
- [Sharing memory with release 0.7.0](sharing-memory-with-0-7.md)
- [Labels and staged rollouts](rollouts.md)
- [Placing tables on some hosts](placement.md)
- [Ten thousand tables](many-tables.md)
- [Knowing whether a rule has changed since a revision](conditional-edits.md)
- [Rules change by transaction](rule-transactions.md)
- [A coordinator's replica](compact-replica.md)
- [Counters](counters.md)
- [Expiry](expiry.md)
- [Filtering real packets](filtering.md)
- [Checkpoints beside the applier](frozen-checkpoints.md)
- [One change of 100,000 edits](large-changes.md)
- [A record of 8 MiB](large-records.md)
- [Named tables](named-tables.md)
- [The remote API](remote-api.md)
- [Watching changes](watch.md)

## The path of a change

- [What an agent spends on each hop](agent-hops.md)
- [Where a free's time goes across machines](cluster-data-path.md)
- [Who may refuse a record](cluster-submissions.md)
- [The commit before the wave, or overlapping the two](commit-before-wave.md)
- [Credits end to end](flow-control.md)
- [One commit, overlapping waves and direct writers](one-commit.md)
- [What happens near the highest rate](overload.md)
- [Tickets, resends, trimming and takeovers](root-decisions.md)
- [Fanout, pacing and relays](tree-shape-and-pacing.md)
- [How a verdict gets back to its writer](verdicts.md)
- [Bulk work yields to changes](bulk-work-yields.md)
- [The path of a change](path-of-a-change.md)
- [Keeping one writer's backlog out of the others' way](fair-queues.md)
- [Winning back the floods' rates, and what still delays other tables](floods-and-neighbours.md)
- [Four slowdowns, traced](slowdowns-since-0-7.md)
- [The main job: each target, its floor and the attempts](floors-of-the-main-job.md)
- [Waiting for a core](waiting-for-a-core.md)
- [One process or two](one-process-or-two.md)
- [What bounds the highest durable rate](highest-durable-rate.md)
- [Pulses of inserts and deletes](pulses.md)
- [What the quick path costs: CPU time, reloads, and spinning that was not kept](costs-of-the-quick-path.md)
- [Tagged fields in the protocol](tagged-fields.md)

## Members and their failures

- [The feature level, and upgrades with no outage](feature-level.md)
- [Certificates by default](certificates.md)
- [Catching up on a table that takes minutes to copy](cluster-catch-up.md)
- [What a report up the tree says](cluster-coverage.md)
- [What `status` learns of a cluster, and who pays for it](cluster-status.md)
- [Replacing the root within 2 s without naming the wrong host](cluster-takeover.md)
- [The wait when the root dies](quicker-takeover.md)
- [Moving the root without a timeout](hand-over.md)
- [A slow disk at the root](slow-disk-at-the-root.md)
- [Two new clusters on the same ports](loopback-ports.md)
- [Proofs of restart, and refusals that last](positive-proofs.md)
- [Freeing again within 2 s of a power loss everywhere](power-loss.md)
- [What proves that a host's earlier readers are gone](proof-of-restart.md)
- [A day with nobody](unattended-day.md)
- [Going on without the hosts that are away](hosts-that-are-away.md)
- [Backups, and a healthy wait without stragglers](backups-and-stragglers.md)
- [The backlog after a takeover](backlog-after-a-takeover.md)
- [Pacing by the leading host](pace-of-the-lead.md)
- [A crowd of newcomers](newcomers.md)
- [Pacing files by the link's queue](paced-files.md)
- [A roster in the log, and seats by site](roster.md)
- [Seating sites by distance, and 10,000 hosts](seating-by-distance.md)
- [Spare gateways](spare-gateways.md)
- [A hundred hosts on one machine](a-hundred-hosts.md)
- [Settings in the log](settings-in-the-log.md)

## Logs, files and etcd

- [Copying an archive, and a read that fetched everything](archive-copy.md)
- [One answer to "does this disk hold the data?"](disk-inventory.md)
- [How a coordinator talks to etcd](etcd-client.md)
- [Shorter commits, and several in flight](shorter-commits.md)
- [The legs of a durable change](legs-of-a-durable-change.md)
- [A replicated log without etcd](own-log.md)
- [Restarting etcd in place, and simulating it](etcd-in-place.md)
- [Five coordinators, and the operator's word](five-coordinators.md)
- [Proving a killed agent's disk](keeper.md)
- [Seals that expire](seal-leases.md)
- [Changing the coordinators of a running cluster](changing-voters.md)
- [Restarting etcd without trusting its disk](etcd-restart.md)
- [Hosts cache a checkpoint and the log after it](host-caches.md)
- [Keeping the log out of etcd](log-archive.md)
- [When the store goes back to an older copy](lost-log.md)
- [One store of files for loads, checkpoints and rollback images](store-of-files.md)
- [The lone log](lone-log.md)
- [History and backups are a checkpoint and the log after it](history-and-backups.md)
- [An address set is a trie of its own, and a rule asks it](address-sets.md)
- [One log for each authority](founding-a-log.md)

## Measuring

- [Where the time goes](where-the-time-goes.md)
- [A day with faults](day-with-faults.md)
- [The main job and backups after overlapping commits](figures-after-overlapping-commits.md)
- [The final figures of 0.8.0](figures-of-0-8.md)
- [Distances in the simulator](simulated-distances.md)
- [Baselines](baseline.md)
- [Figures of earlier releases](earlier-figures.md)
- [Measurements after the redesign](measurements-after-the-redesign.md)
- [The durable job after the second round of tuning](durable-job-after-tuning.md)
- [The durable job before release 0.6.0](durable-job-at-0-6.md)
- [The main job with no disk, beside the peers and 0.5.0](beside-the-peers.md)
- [The sweep before 0.6.0](sweep-before-0-6.md)
- [Readers that write fall into a bunch](bunched-writers.md)
- [Making `make bench` short enough to run](benchmark-suite.md)
- [What the fixes of 0.5.0 cost](cost-of-the-fixes.md)
- [What the fixes of 0.7.0 cost](cost-of-the-fixes-of-0-7.md), and [what slowed the main job](what-slowed-0-7.md)
- [Making the benchmark take the customer's path](customers-path.md)
- [Measuring the fleet at 1,000 and 110 machines](fleet-measurements.md)
- [Where the time goes on 110 one-core machines](fleet-profile.md)
- [What limits the many-host mode](fleet-scaling.md)
- [Giving the peers their best set-up](peers.md)
- [The runner: keeping the harness out of the result](runner.md)
- [Questions that only separate machines can answer](fleet-questions.md)
- [The new path and `reclaim = "host"` on 110 machines](fleet-with-the-new-path.md)
- [Growing, failing and profiling a fleet, on 11 to 110 machines](fleet-second-profile.md)
- [The fleet on 500 machines](fleet-on-500-machines.md)
- [The fleet beside 0.5.0, and on 500 machines again](fleet-beside-0-5.md)
- [Distant sites on 500 machines](distant-sites-on-500-machines.md)

## Checking

- [An audit that shares nothing with the code](audit.md)
- [Auditing the rule tables through the commands](auditing-the-commands.md)
- [Checking the promises of 0.8.0 from outside](promises-of-0-8.md)
- [How the checker orders events](checker-order.md)
- [Checking a grace period across hosts](checking-across-hosts.md)
- [Where the documents contradicted each other](contradictions.md)
- [A crowd of agents under ThreadSanitizer](crowd-under-thread-sanitizer.md)
- [A review of the design by a reader who had not written it](design-review.md)
- [Violations that only overloaded runs counted](false-violations.md)
- [A suite that drops unflushed writes](faults-then-power-loss.md)
- [Following the manual as a new customer](following-the-manual.md)
- [A shorter CI, with every check kept](shorter-ci.md)
- [The tests that changed between 0.7.0 and 0.8.0](checked-tests-of-0-8.md)
- [The map under the external checker](map-under-the-checker.md)
- [An edit that meets different rules on the two sides](edits-in-a-rollout.md)
