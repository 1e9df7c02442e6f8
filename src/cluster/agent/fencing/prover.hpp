// Proves earlier incarnations gone without holding up the event loop: each read of the kernel's list of locks
// can wait for the kernel's own grace period, which on a crowded machine takes seconds.
#pragma once

#include <map>
#include <thread>

#include "cluster/agent/context.hpp"
#include "cluster/agent/fencing/evidence.hpp"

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
  /// The reason for the latest no, for an operator. Nothing after a yes, or before a first look has ended.
  [[nodiscard]] std::optional<std::string> doubt(protocol::Incarnation earlier) const;
  /// How long this kernel has run, if the proof for `earlier` is a reboot. Otherwise zero.
  [[nodiscard]] protocol::Duration booted_ago(const protocol::Identity& earlier) const;
  /// Whether it has yet to finish a first look at some incarnation.
  [[nodiscard]] bool undecided() const;

 private:
  using Doubts = std::map<protocol::Incarnation, std::optional<std::string>>;

  void look();
  void finish(const Doubts& verdicts);
  /// Whether that is the first verdict, or a yes.
  bool note(protocol::Incarnation incarnation, const std::optional<std::string>& doubt);

  Context& context_;
  const Evidence own_;
  const protocol::Time booted_at_;
  std::function<void()> proven_;
  std::map<protocol::Incarnation, Evidence> wanted_;
  Doubts doubts_;
  std::thread thread_;  // Joinable during a look.
};

}  // namespace gracetree::cluster
