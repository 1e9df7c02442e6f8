#include "peers/urcu_qsbr.hpp"

#include "peers/adapter.hpp"
#include "peers/call_rcu.hpp"
#include "peers/reclaimers.hpp"

namespace gracetree::peers {
namespace {

const workload::TrackerRegistration kCallRcu(peer<CallRcu<UrcuQsbr>>("urcu-qsbr"));
const workload::TrackerRegistration kOwnThread(peer<Threaded<UrcuQsbr>>("urcu-qsbr-own"));

}  // namespace
}  // namespace gracetree::peers
