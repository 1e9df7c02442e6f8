// For readers that must not wait for ever on a host that has left.
#pragma once

#include "gracetree/cluster.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {

class TimedSection {
 public:
  // Throws cluster::Error if the host admits no reader in time.
  TimedSection(Processor& processor, std::chrono::milliseconds timeout) : processor_(processor) {
    if (processor.try_lock(timeout) != Status::ok)
      throw cluster::Error("this host has not joined the cluster");
  }
  ~TimedSection() { processor_.unlock(); }
  TimedSection(const TimedSection&) = delete;
  TimedSection& operator=(const TimedSection&) = delete;

 private:
  Processor& processor_;
};

}  // namespace gracetree::classifier
