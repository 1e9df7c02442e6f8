#include "peers/dpdk.hpp"

#include "peers/adapter.hpp"

namespace gracetree::peers {
namespace {

const workload::TrackerRegistration kPoll(peer<Threaded<Dpdk>>("dpdk-poll"));
const workload::TrackerRegistration kSpin(peer<Threaded<Dpdk, Pace::kSpin>>("dpdk-spin"));
const workload::TrackerRegistration kInline(peer<Inline<Dpdk>>("dpdk-inline"));

}  // namespace
}  // namespace gracetree::peers
