// Proves earlier incarnations gone. A look at an earlier domain has a thread of its own, since opening and
// closing that domain may wait for a process that is stopped. A join waits for the look only briefly.
#pragma once

#include <asio/steady_timer.hpp>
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
  /// The reason for the latest no, for an operator. Nothing after a yes, or while undecided().
  [[nodiscard]] std::optional<std::string> doubt(protocol::Incarnation earlier) const;
  /// How long this kernel has run, if the proof for `earlier` is a reboot. Otherwise zero.
  [[nodiscard]] protocol::Duration booted_ago(const protocol::Identity& earlier) const;
  /// Whether a first look at some incarnation is under way, and began only lately.
  [[nodiscard]] bool undecided() const;

 private:
  using Doubts = std::map<protocol::Incarnation, std::optional<std::string>>;

  void look();
  void stop_waiting();
  void finish(const Doubts& verdicts);
  /// Whether that is the first verdict, or a yes.
  bool note(protocol::Incarnation incarnation, const std::optional<std::string>& doubt);

  Context& context_;
  const Evidence own_;
  const protocol::Time booted_at_;
  std::function<void()> proven_;
  std::map<protocol::Incarnation, Evidence> wanted_;
  Doubts doubts_;
  asio::steady_timer patience_{context_.io};
  std::thread thread_;  // Joinable during a look.
};

}  // namespace gracetree::cluster
