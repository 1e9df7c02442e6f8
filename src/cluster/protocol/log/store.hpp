// What a coordinator needs from its replicated key-value store: one kind of transaction.
#pragma once

#include <optional>
#include <utility>

#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {

struct Batch;

/// The key that every write is conditional on. All keys are short ASCII; the driver may prefix them.
inline constexpr const char* kHeadKey = "head";

/// Keys from `begin` up to but excluding `end`, in byte order.
struct KeyRange {
  std::string begin;
  std::string end;
};

/// Atomically: if the condition holds, do `puts` and `erase`; either way, then read kHeadKey and `read`.
/// A request with no condition writes nothing. One request holds at most 64 puts, of different keys, and
/// kMaxFrameBytes * 2 bytes.
///
/// Writes are linearizable, and so is a read that is `ordered`. Any other read may be stale, as etcd's can be
/// after a pause, though it never shows less than this coordinator's store has shown before.
struct StoreRequest {
  std::uint64_t id = 0;
  std::optional<std::string> if_head;  ///< kHeadKey has exactly this value; empty means that it is absent.
  std::vector<std::pair<std::string, Frame>> puts;
  std::optional<KeyRange> erase;
  std::optional<KeyRange> read;  ///< Never more than 64 batches.
  /// If set, this is no transaction. The store may put this batch on two disks by a quicker way than a write.
  std::shared_ptr<const Batch> deposit;
  bool ordered = false;  ///< It takes a place among the writes, which costs a flush.

  /// Of the values that it puts.
  [[nodiscard]] std::uint64_t bytes() const {
    std::uint64_t sum = 0;
    for (const auto& [key, value] : puts) sum += value->size();
    return sum;
  }
};

struct StoreReply {
  std::uint64_t id = 0;
  /// Set if the request failed or timed out, whether or not it took effect. Shown in the status.
  std::optional<std::string> error;
  std::string head;           ///< kHeadKey's value afterwards; empty if absent.
  std::vector<Frame> values;  ///< The values in `read`, in key order, after join_pieces().
  /// All of the answer to a deposit, if it was made: a short value to put, which reads back as the batch.
  Frame reference;
};

/// How a coordinator's member of the store is to become the store's leader.
enum class Summons : std::uint8_t {
  kByTransfer,    ///< It asks the leader to give way.
  kByElection,    ///< It stands at once, since the leader is gone or slow.
  kIfLeaderless,  ///< It stands only if another member has stood, and lost.
};

/// A change takes about four flushes, so a slower disk than this makes writers wait for a quarter second.
inline constexpr Duration kSlowFlush = std::chrono::milliseconds(60);
/// A slow disk is worth avoiding if a majority's disks are this many times as quick.
inline constexpr int kFarQuicker = 4;

/// How long a disk's flushes have taken, over most of the last second.
struct FlushTimes {
  Duration least{};
  Duration most{};  ///< But for one outlier among many.
};

/// What a coordinator knows of its own member of the store. It may be a second old, and only places the root.
struct StoreState {
  bool serving = false;
  /// Its process has ended, and no other serves yet. One that is slow, or lacks a quorum, has not stopped.
  bool has_stopped = false;
  bool is_apart = false;  ///< Another member leads, and nothing speaks against this one's leading.
  std::optional<FlushTimes>
      flushes;  ///< The disk is measured only while some coordinator's requests are late.
};

}  // namespace gracetree::protocol
