# Filtering real packets

## The example's ports

`examples/dpdk_filter.cpp` is a filter in the wire. The manual must run it with no card, over veth pairs.

| Driver | What happened |
|---|---|
| `net_af_packet` | IPv6 passed. IPv4's fragments reached the filter as one datagram of 3,028 bytes, so the rule for later fragments counted none, and the frame could not be sent |
| `net_af_xdp` | Nothing passed with 3,072 buffers a port and 64 MB. With 8,192 and `-m 256` the whole case passed, in its one run. It needs leave to load BPF programs |
| `net_pcap` | Chosen. The manual turns the veth's offloads off, and the case stops the filter during a flood to show that its ring holds it |

## The rate

`bench/forwarding/run` sends frames of 60 bytes through one core over memif, for rules that are drawn evenly. Every frame must come back, and every counter must agree.
Memif copies each frame twice, from and to lines that another core has. So the filter with no rules is the floor, and it depends on how near the hypervisor has put the two cores.

On three cores of a busy machine, with 300,000 rules, the medians of four runs were 7.1 to 7.6 million packets a second, and those of four others 8.7 to 10.2. With no rules they were 8.5 to 18.1.
In a profile, memif took over half of the filter's time, lookups a fifth, and `parse_frame` a twelfth. Memif's buffers of 128 or 2,112 bytes gained nothing that showed.

## The real attack

The capture `amp.UDP.DNSANY.pcap` (L.F. Haaijer, DDoS Packet Capture Collection, 2022) has 12,000 frames, cut to 64 bytes. Each was padded to its length and sent through the manual's
network, with the manual's two rules for its victim. A script that read the headers itself gave the first column.

| Frames | Sent | Counted | Arrived |
|---|---|---|---|
| From port 53 | 8,973, of 2,438,520 bytes | The same | 0 |
| Later fragments | 2,847, of 3,631,417 bytes | The same | 0 |
| Other IPv4 | 178 | | 178 |

## What an operator was to get

| Aim | Evidence, or miss |
|---|---|
| Every DE-CIX rule is one rule, and `list` and `load` round-trip | By hand: its 327 rules loaded as 327, listed the same after a reload, and 3,000 packets got the answers of a script. `Words.EveryRuleSurvivesTextRecordsAndSnapshots` |
| A mistake, or a line or list past a limit, is refused by line and word | `Words.AMistakeIsRefusedWithItsLineAndWord`. ClassBench's columns still take [ports beside ICMP](bugs/rules-that-match-nothing.md) |
| 256 tables that leave each other alone, under 1 MiB when empty; stored data becomes `main` | `Tables.*`, `Mitigation.OutlastsThePolicysLoadsAndIsCountedOverTheHostsThatAnswer`, and the audit's `*-upgrade` runs |
| Expiry is never early, at one revision, through restarts and roots; a renewal wins | `Expiry.*`, `Mitigation.RulesExpireAndWatchersMissNothingThroughAChangeOfRoot`, and the audit's check `expiry` |
| Within 1 s | 0 and 2 ms late in a run of the manual's job. Only the audit's calm end checks the second, and **an expiry waits** while there is no root |
| A million are gone in 10 s, and refuse no writer | [4.0 to 4.5 s](expiry.md#figures) |
| 65,536 exact counters that outlive a reader and a replacement | `Counting.*`, `Crash.CountersStayExactThroughKillsWhileTheyMove`, the audit's check `counters`, and the benchmark above |
| Readers write no line that other cores write | [Each core has a row](counters.md#homes-and-columns). **Not** until just after the change that makes a counter, nor while a stalled reader holds every free column, or memory is short. 1,024 cores were only feigned |
| Counting costs under 10% of forwarding | By a profile, about 7% with 65,536 of 300,000 rules counted. **Missed**, at about 11%, when every packet is for one of 65,536, evenly |
| Totals go up the tree, and to Prometheus | `Mitigation.OutlastsThePolicysLoadsAndIsCountedOverTheHostsThatAnswer` |
| `rules watch` has no gap or repeat, resumes, names the author, and holds nothing up | `Mitigation.*Watch*`, `HistoryRing.*`, and the audit's check `watch` |
| The remote API: calls, verdicts, order across servers, rights and revocation | `Remote.Commands`, `Remote.Failover`, `Remote.Rights`, and the audit's remote clients |
| 200,000 changes a second, and under 0.5 ms more | [690,000 to 790,000, and 0.3 ms](remote-api.md#figures); up to 0.66 ms while the machine was at its busiest |
| No gRPC in the libraries | `ldd` shows none in them, or in `gracetree` |
| Python, and FlowSpec from a real `gobgpd` | `Remote.Python`, `Remote.FlowSpec` |
| An installed example on DPDK, tested over veth pairs while rules change | The case `mitigating-by-the-manual` |
| 10 million packets a second on a core | **Missed** on a busy machine; see above |
| One page for the whole job, and a test that follows it | `docs/guide/mitigating.md`, which that case types from an installed tree, though not from the `.deb` |
| The recorded history covers tables, expiry and remote clients under faults | The audit's `operators-*` |
| The main job is no slower | Not timed apart from the rest of [its figures](../docs/performance.md#the-durable-main-job) |
