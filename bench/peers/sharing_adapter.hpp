// A peer whose readers sit out ticks and take turns as gracetree's do, since none of that needs a tree.
//
// Each reader is also a processor of a private domain in which nothing is ever retired.
#pragma once

#include "gracetree/processor.hpp"
#include "peers/adapter.hpp"

namespace gracetree::peers {

class BorrowedTurns {
 public:
  explicit BorrowedTurns(const Domain& domain) : processor_(domain, "reader") {}

  void arrive() { processor_.busy(); }
  void depart() { processor_.idle(); }
  bool due() { return processor_.safe_point_due(); }
  void pause() { processor_.quiescent(); }

 private:
  Processor processor_;
};

// Plain readers never go offline, so they hold up the peer's grace periods while they pause.
class BorrowedTurnsOnline : public BorrowedTurns {
 public:
  using BorrowedTurns::BorrowedTurns;

  bool due() {
    if (BorrowedTurns::due()) pause();
    return false;
  }
};

template <class Scheme>
class SharingTracker final : public PeerTracker<Scheme> {
 public:
  explicit SharingTracker(const workload::Worker& worker)
      : PeerTracker<Scheme>(worker),
        domain_(Domain::anonymous({.max_processors = worker.plan().processors, .housekeeping = false})) {}

  std::unique_ptr<workload::TrackedThread> attach(const workload::Tracker::Identity& identity) override {
    if (identity.role == workload::Tracker::Role::kWriter) return PeerTracker<Scheme>::attach(identity);
    if (this->mode() == workload::ReaderMode::kPlain)
      return std::make_unique<PeerThread<Scheme, BorrowedTurnsOnline>>(this->scheme(), domain_);
    if (this->mode() == workload::ReaderMode::kTuned) host::request_long_slice({});
    return std::make_unique<PeerThread<Scheme, BorrowedTurns>>(this->scheme(), domain_);
  }

 private:
  Domain domain_;
};

}  // namespace gracetree::peers
