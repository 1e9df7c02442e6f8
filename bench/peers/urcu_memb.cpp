#include "peers/urcu_memb.hpp"

#include "peers/adapter.hpp"
#include "peers/call_rcu.hpp"

namespace gracetree::peers {
namespace {

const workload::TrackerRegistration kCallRcu(peer<CallRcu<UrcuMemb>>("urcu-memb"));

}  // namespace
}  // namespace gracetree::peers
