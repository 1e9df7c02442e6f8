#include "peers/controls.hpp"

#include "peers/adapter.hpp"
#include "peers/floor.hpp"

namespace gracetree::peers {
namespace {

const workload::TrackerRegistration kFloor(peer<Inline<Floor>>("floor"));
const workload::TrackerRegistration kFlatCounter(peer<Inline<FlatCounter>>("flat-counter"));
const workload::TrackerRegistration kSingleScanner(peer<Threaded<SingleScanner>>("single-scanner"));

}  // namespace
}  // namespace gracetree::peers
