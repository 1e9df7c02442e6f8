#include "host/tree/scanners.hpp"

#include <algorithm>

#include "host/recovery/service.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kShortestPause = 20us;
constexpr Duration kLongestPause = 1ms;
constexpr Duration kParkEvery = 10ms;

}  // namespace

Scanners::~Scanners() {
  stopping_ = true;
  for (auto& [duty, thread] : threads_) {
    futex_signal(duty->standby(), kEveryone);
    thread.join();
  }
}

void Scanners::summon(NodeId subtree) noexcept {
  Duty& duty = tree_.node(subtree).scanning;
  if (duty.summon(now()) || (options_.housekeeping && start(subtree))) return;
  // There is no thread for it, and grace periods must not stop.
  tree_.scan(subtree, {.publish = true});
  if (Duty::Lease lease = 0; duty.take(lease, now())) duty.resign(lease);
}

bool Scanners::start(NodeId subtree) noexcept {
  Duty& duty = tree_.node(subtree).scanning;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || threads_.contains(&duty)) return true;
  try {
    threads_.emplace(&duty, start_service("gracetree-scan", options_.housekeeping_cores,
                                          [this, subtree] { run(subtree); }));
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

void Scanners::run(NodeId subtree) {
  Duty& duty = tree_.node(subtree).scanning;
  CpuMeter meter(header_);
  for (std::uint32_t seen = duty.standby(); !stopping_; seen = duty.standby()) {
    Duty::Lease lease = 0;
    if (duty.take(lease, now())) {
      serve(subtree, lease, meter);
    } else {
      futex_wait(duty.standby(), seen, 1h);
    }
  }
}

// A grace period that arrives just as this resigns is not lost: whoever waits for it summons again.
void Scanners::serve(NodeId subtree, Duty::Lease lease, CpuMeter& meter) {
  Node& top = tree_.node(subtree);
  Duration pause = kShortestPause;
  Instant next_parking{};
  for (Ticket passed = top.passed.load(); !stopping_;) {
    const Instant time = now();
    const bool park = time >= next_parking;
    if (park) next_parking = time + kParkEvery;
    const Ticket before = std::exchange(passed, tree_.scan(subtree, {.publish = true, .park = park}));
    meter.update();
    if (passed == before && passed >= top.started.load()) break;
    pause = passed == before ? std::min(2 * pause, kLongestPause) : kShortestPause;
    if (!top.scanning.renew(lease, time + pause)) return;
    std::this_thread::sleep_for(pause);
  }
  top.scanning.resign(lease);
}

}  // namespace gracetree::host
