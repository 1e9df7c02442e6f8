// The requests that a machine has refused only because it was not ready.
//
// It answers them again once it is, so that their senders need not wait for their next try. To a sender that
// is no different from a request that the network delayed.
#pragma once

#include <map>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

template <class Request>
class WaitingRoom {
 public:
  explicit WaitingRoom(const Config& config) : kept_for_(config.link_timeout) {}

  void add(Address from, Request request, Time now) { waiting_[from] = {std::move(request), now}; }
  void clear() { waiting_.clear(); }

  /// Empties the room, and visits each sender that has asked so lately that it is probably still looking.
  void call(Time now, auto visit) {
    for (const auto& [from, entry] : std::exchange(waiting_, {})) {
      if (now - entry.at < kept_for_) visit(from, entry.request);
    }
  }

 private:
  struct Entry {
    Request request;
    Time at;
  };

  Duration kept_for_;
  std::map<Address, Entry> waiting_;
};

}  // namespace gracetree::protocol
