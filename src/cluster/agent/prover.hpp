// Proves earlier incarnations gone without holding up the event loop: each read of the kernel's list of locks
// can wait for the kernel's own grace period, which on a crowded machine takes seconds.
#pragma once

#include <map>
#include <thread>

#include "cluster/agent/context.hpp"
#include "cluster/agent/evidence.hpp"

namespace gracetree::cluster {

/// Belongs to the event loop.
class Prover {
 public:
  /// `proven` is called when proves_gone() has a new yes, or its first no.
  Prover(Context& context, Evidence own, std::function<void()> proven);
  ~Prover();

  [[nodiscard]] const Evidence& own() const { return own_; }

  /// A no may only mean that it is still looking. A yes stays true.
  bool proves_gone(const protocol::Identity& earlier);
  /// How long this kernel has run, if the proof for `earlier` is a reboot. Otherwise zero.
  [[nodiscard]] protocol::Duration booted_ago(const protocol::Identity& earlier) const;
  /// Whether it has yet to finish a first look at some incarnation.
  [[nodiscard]] bool undecided() const;

 private:
  void look();
  void finish(const std::map<protocol::Incarnation, bool>& verdicts);

  Context& context_;
  const Evidence own_;
  const protocol::Time booted_at_;
  std::function<void()> proven_;
  std::map<protocol::Incarnation, Evidence> wanted_;
  std::map<protocol::Incarnation, bool> gone_;
  std::thread thread_;  // Joinable during a look.
};

}  // namespace gracetree::cluster
