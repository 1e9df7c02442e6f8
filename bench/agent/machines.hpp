// Three coordinators and some hosts, each a `gracetree agent` on this machine. Each host has one core.
#pragma once

#include <sched.h>

#include <map>

#include "cluster/io/child.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::bench {

inline constexpr cluster::MemberIndex kFirstHost = 3;

/// Confines the calling thread, and what it starts, to one core while this lasts.
class OnCore {
 public:
  explicit OnCore(unsigned core);
  ~OnCore() { ::sched_setaffinity(0, sizeof earlier_, &earlier_); }
  OnCore(const OnCore&) = delete;
  OnCore& operator=(const OnCore&) = delete;

 private:
  cpu_set_t earlier_{};
};

class Machines {
 public:
  /// Returns once the hosts have joined, in the order of their names. A `fanout` of 0 keeps the default.
  Machines(unsigned hosts, unsigned fanout, unsigned first_core);
  ~Machines();
  Machines(const Machines&) = delete;
  Machines& operator=(const Machines&) = delete;

  void start(cluster::MemberIndex member);
  void kill(cluster::MemberIndex member);
  [[nodiscard]] pid_t pid(cluster::MemberIndex member) const { return agents_.at(member).pid(); }

  cluster::Config config;

 private:
  std::filesystem::path folder_;
  unsigned first_core_;
  std::map<cluster::MemberIndex, cluster::Child> agents_;
};

}  // namespace gracetree::bench
