// Proves earlier incarnations gone without holding up the event loop: each read of the kernel's list of locks
// can wait for the kernel's own grace period, which on a crowded machine takes seconds.
#pragma once

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <set>

#include "cluster/agent/context.hpp"
#include "cluster/agent/evidence.hpp"
#include "cluster/io/thread.hpp"

namespace gracetree::cluster {

/// Belongs to the event loop.
class Prover {
 public:
  /// `proven` is called when proves_gone() has a new yes, or its first no.
  Prover(Context& context, Evidence own, std::function<void()> proven)
      : context_(context), own_(std::move(own)), proven_(std::move(proven)) {}

  [[nodiscard]] const Evidence& own() const { return own_; }

  /// A no may only mean that it is still looking. A yes stays true.
  bool proves_gone(const protocol::Identity& earlier) {
    if (gone_.contains(earlier.incarnation)) return true;
    auto evidence = Evidence::parse(earlier.evidence);
    if (!own_.needs_locks(evidence)) return own_.proves_gone(evidence);
    if (looking_.insert(earlier.incarnation).second) look(earlier.incarnation, std::move(evidence));
    return false;
  }

  /// Whether it has yet to finish a first look at some incarnation.
  [[nodiscard]] bool undecided() const { return !std::ranges::includes(looked_at_, looking_); }

 private:
  void look(protocol::Incarnation incarnation, Evidence evidence) {
    if (!thread_) {
      const SignalsBlocked blocked;
      thread_.emplace(1);
    }
    asio::post(*thread_, [this, incarnation, evidence = std::move(evidence)] {
      asio::post(context_.io, [this, incarnation, gone = own_.proves_gone(evidence)] {
        looking_.erase(incarnation);
        if (gone) gone_.insert(incarnation);
        if (looked_at_.insert(incarnation).second || gone) proven_();
      });
    });
  }

  Context& context_;
  const Evidence own_;
  std::function<void()> proven_;
  std::set<protocol::Incarnation> looking_;
  std::set<protocol::Incarnation> looked_at_;
  std::set<protocol::Incarnation> gone_;
  std::optional<asio::thread_pool> thread_;
};

}  // namespace gracetree::cluster
