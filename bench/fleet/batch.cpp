#include "batch.hpp"

#include <fmt/format.h>

#include "gracetree/domain.hpp"
#include "harness/fleet/layout.hpp"

namespace gracetree::bench {

void Follower::join() { joined_ = true; }

std::uint64_t Follower::apply(std::uint64_t first_position, std::string_view batch) {
  records_.clear();
  while (!batch.empty()) {
    const auto size = take_number<std::uint16_t>(batch);
    if (size > batch.size()) throw std::length_error("a batch ends inside an update");
    records_.push_back({cluster::Position{first_position + records_.size()}, batch.substr(0, size)});
    batch.remove_prefix(size);
  }
  if (!records_.empty()) {
    setting_.replica.begin_batch(records_);
    for (const cluster::Record& record : records_) setting_.replica.apply(record);
    setting_.replica.end_batch();
  }
  ++batches_;
  return first_position + records_.size() - 1;
}

void Follower::wait_for_readers() const {
  if (setting_.domain.synchronize_expedited() != Status::ok) setting_.domain.synchronize();
}

void Follower::release(std::uint64_t through) {
  if (through <= freed_) return;
  setting_.replica.release(cluster::Position{through});
  freed_ = through;
  setting_.options.events.freed(cluster::Position{through});
}

void Follower::count(std::uint64_t messages, std::uint64_t bytes) {
  messages_ += messages;
  bytes_ += bytes;
}

cluster::NodeStatus Follower::status() const {
  cluster::NodeStatus status;
  if (!joined_) {
    status.state = "starting";
  } else if (setting_.workload.machine.is_coordinator(setting_.member)) {
    status.state = setting_.member == 0 ? "root" : "standby";
  } else {
    status.state = "joined";
  }
  status.progress.freed = cluster::Position{freed_.load()};
  status.traffic = {.messages_sent = messages_, .bytes_sent = bytes_};
  status.batches = batches_;
  return status;
}

std::chrono::microseconds batch_period(const cluster::Config& config) {
  return config.batch_period.count() != 0 ? config.batch_period : std::chrono::milliseconds(10);
}

void require_plain_load(const workload::Workload& workload, std::string_view name) {
  if (!workload.faults.empty()) throw workload::BadWorkload(fmt::format("fault: {} runs no faults", name));
  for (const workload::Phase& phase : workload.phases) {
    if (phase.synchronize_per_second > 0 || phase.expedited_per_second > 0) {
      throw workload::BadWorkload(
          fmt::format("phase.synchronize_per_second, phase.expedited_per_second: must be 0 for {}", name));
    }
  }
}

}  // namespace gracetree::bench
