#include "peers/ck.hpp"

#include "peers/adapter.hpp"

namespace gracetree::peers {
namespace {

const workload::TrackerRegistration kCk(peer<Ck>("ck"));

}  // namespace
}  // namespace gracetree::peers
