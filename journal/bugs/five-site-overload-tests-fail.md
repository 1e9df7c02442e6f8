# With five sites, three of the simulator's overload tests miss their targets

**Found by** Those tests, when [the tree's shape was chosen](../tree-shape-and-pacing.md#four-to-six-wide).

**Symptom** Nothing is lost or late, and the root stays.

| `ProtocolOverloadedTree` | With five sites | Target |
|---|---|---|
| `LargeRecordsAreBoundByBytes` | 1,996 records a second | 2,000 |
| `WritersThatGoThroughTheTreeAreServedToo` | 39,330 records a second | 40,000 |
| `StarvedCoordinatorsSetTheRate` | 1.39 bytes received for each that is logged | 1.3 |

**Cause** Five sites give the root ten children, where every other default shape gives it six at most. Its one core sends each batch ten times, which bounds both rates.
Each child also reports on each batch, which exceeds the third target, and only under the light load before and after the flood.
No record is sent twice: see `ProtocolOverload.FiveSitesAndAThousandHostsSendNoRecordTwice`.

**Fix** The root [seats the sites by distance](../seating-by-distance.md), and takes only three of them unless five make the longest way clearly shorter. Here two sites hang from the
coordinators' own, which adds no distance.

**Test** The variants `WidestInFiveSites`, with their targets unchanged.
