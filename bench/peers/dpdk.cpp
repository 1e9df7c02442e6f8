#include "peers/dpdk.hpp"

#include "peers/sharing_adapter.hpp"

namespace gracetree::peers {
namespace {

const workload::TrackerRegistration kPoll(peer<Threaded<Dpdk>>("dpdk-poll"));
const workload::TrackerRegistration kSpin(peer<Threaded<Dpdk, Pace::kSpin>>("dpdk-spin"));
const workload::TrackerRegistration kInline(peer<Inline<Dpdk>>("dpdk-inline"));
const workload::TrackerRegistration kSharing(peer<Inline<Dpdk>, SharingTracker>("dpdk-sharing"));

}  // namespace
}  // namespace gracetree::peers
