# The heap's huge pages all lay on one memory node

**Found by** the first run on a kernel with emulated nodes, before any release had the placement.

**Symptom.** With four nodes, all 128 MiB of a region lay on node 2, though the kernel reported the policy of interleaving for it.

**Cause.** The heap got a huge page by touching its first 64 KiB, and collapsing the 2 MiB. A collapse ignores policies, and takes the node that has most of the small pages.
Interleaving gives a small page the node of its number modulo the count of nodes, so every collapse saw the same nodes.

**Fix.** One small page is touched, at a different place in each huge page, by the golden ratio. That needs no count of nodes, which a cpuset may lower.
Four nodes now get 96 MiB each, and three get 136, 124 and 124. A first fix still touched 64 KiB, and used two nodes of four.

**Test.** `MemoryNodes.ShareWhatOneCoreWritesToTheHeap`, through `tests/host/segment/nodes/run`. The earlier test read only the policy.
