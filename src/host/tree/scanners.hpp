// A housekeeper for each subtree. They start the first time that more seats are in use than one scan may
// sample, and sleep whenever their subtree has passed the newest grace period that it was given.
#pragma once

#include <map>
#include <mutex>

#include "host/tree/tree.hpp"

namespace gracetree::host {

class CpuMeter;

class Scanners {
 public:
  Scanners(Tree& tree, Header& header, const Options& options)
      : tree_(tree), header_(header), options_(options) {}
  ~Scanners();

  // Gets some process's housekeeper to scan the subtree, starting one here if no process has one waiting.
  void summon(NodeId subtree) noexcept;

 private:
  bool start(NodeId subtree) noexcept;
  void run(NodeId subtree);
  void serve(NodeId subtree, Duty::Lease lease, CpuMeter& meter);

  Tree& tree_;
  Header& header_;
  const Options& options_;
  std::atomic<bool> stopping_{false};
  std::mutex mutex_;  // guards threads_. Only tried, so no scan waits for it
  std::map<Duty*, std::thread> threads_;
};

}  // namespace gracetree::host
