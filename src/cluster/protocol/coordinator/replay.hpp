// Rebuilds the ledger from the store, for a coordinator that is taking over.
//
// It works in slices, so that the coordinator keeps confirming its place meanwhile, and it keeps what it has
// done if the coordinator steps down all the same. So a takeover ends however long its replay is.
#pragma once

#include "cluster/protocol/log/log_cache.hpp"
#include "cluster/protocol/log/log_store.hpp"

namespace gracetree::protocol {

class Replay {
 public:
  struct Result {
    Ledger ledger;
    LogCache log;
  };

  Replay(const Config& config, LogStore& store) : config_(config), store_(store) {}

  /// This coordinator has just claimed the head. `recent` is a ledger that is probably of this log, or null.
  void start(const Ledger* recent);
  /// The answer to the last read. Throws Malformed, as poll() does, if the store's content cannot be used.
  void receive(const std::vector<Frame>& values);
  /// Does one slice. The result ends at the head.
  std::optional<Result> poll(PollClock& clock);
  /// Drops what has been done.
  void forget() { progress_.reset(); }

 private:
  const Config& config_;
  LogStore& store_;
  std::optional<Result> progress_;  ///< Once the stored ledger has been read.
  std::deque<Frame> page_;
  bool resumed_ = false;  ///< The progress was not read under this claim, and may be of a log that was lost.
};

}  // namespace gracetree::protocol
