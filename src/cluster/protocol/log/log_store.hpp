// The log's layout in the store, and one coordinator's view of it.
//
// Every write replaces the head and is conditional on its exact old value. So of two coordinators at most one
// extends a given log, a write can be repeated safely, and its fate can be read from any later reply: it took
// effect if the head is the one that it proposed.
//
// Several writes may be pending. Each is conditional on the head that the one before it proposes, so they
// take effect in order or not at all, and a head that one of them proposed proves all the earlier ones. The
// store may let a write overtake another. That write then does nothing, and all are sent again. Repeats leave
// together and would overtake each other, so they are joined into one request that has the effect of them
// all.
#pragma once

#include <deque>

#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

/// What roots have learnt of a lost end of the log. It is kept out of the log itself: a batch would keep the
/// replicas that took it from following the newer disks, if those are found.
struct Losses {
  std::map<Address, LostCopy> copies;
  Position used_through;  ///< Only roots of release 0.7.0 and earlier set and use it.

  friend bool operator==(const Losses&, const Losses&) = default;
  static void fields(auto& self, auto& visit) { visit(self.copies, self.used_through); }
};

struct Head {
  std::uint64_t cluster_id = 0;
  Epoch epoch;
  Address owner = 0;
  std::uint64_t nonce = 0;   ///< Tells apart two lives of one coordinator.
  std::uint64_t writes = 0;  ///< In this epoch.
  bool sure = false;         ///< A standby had lately answered the root that wrote this.
  LogPoint point;
  std::uint64_t saved = 0;   ///< Batches that the stored ledger includes.
  std::uint64_t erased = 0;  ///< Batches that are gone.
  Losses losses;
  /// At `point`. It keeps a coordinator of an earlier release from taking over.
  FeatureLevel feature_level{};

  friend bool operator==(const Head&, const Head&) = default;
  static void fields(auto& self, auto& visit) {
    visit(self.cluster_id, self.epoch, self.owner, self.nonce, self.writes, self.sure, self.point, self.saved,
          self.erased);
    if (visit.version() >= 3) visit(self.losses);
    visit_vital(visit, self.feature_level);
  }
};

inline constexpr const char* kLedgerKey = "ledger";

/// The head and the ledger are stored with a checksum after them. Batches need none, since the head's hash
/// covers them all.
std::string with_checksum(std::string encoded);
/// Throws Malformed if the value is damaged. One of format 1 or 2 has no checksum.
std::string_view without_checksum(std::string_view stored);

/// An absent value is the empty log's. Throws Malformed.
template <class T>
T decode_stored(std::string_view stored) {
  return stored.empty() ? T{} : decode<T>(without_checksum(stored));
}

/// Keys sort as their numbers do. A batch never changes once it is stored.
std::string batch_key(std::uint64_t number);
KeyRange batches_between(std::uint64_t after, std::uint64_t through);

class LogStore {
 public:
  enum class HeadChange : std::uint8_t {
    kNone,
    kWritten,  ///< One or more of the pending writes took effect.
    kForeign,  ///< Someone else has changed the head. Any pending write is void.
  };
  /// What a reply has shown.
  struct News {
    HeadChange head = HeadChange::kNone;
    std::optional<std::vector<Frame>> values;  ///< The answer to the pending read.
  };

  LogStore(const Config& config, CoordinatorDriver& driver) : config_(config), driver_(driver) {}

  /// Only while no write is pending. poll() retries writes, and the one read that may be pending.
  void claim(Address self, std::uint64_t nonce, Time now);
  /// Also saves `ledger`, the one before the batch, when that is due, and erases some of what it has trimmed.
  /// Of a batch that is over twice `usual_bytes` it writes only the next piece, so that no write is long. If
  /// a large record is the reason, it first tries a deposit, and then writes only the reference. It is to be
  /// given the same batch until the head has it. Only a batch that fits_one_write() may follow a pending one.
  void commit(const std::shared_ptr<const Batch>& batch, std::uint64_t usual_bytes, const Ledger& ledger,
              const Losses& losses, bool sure, Time now);
  void read_ledger(Time now);
  /// Reads about a window of them, or half of one for a reader that `can_wait`.
  void read_batches(std::uint64_t after, Time now, bool can_wait = false);
  void abandon();
  /// What was asked before may have been lost, so the next poll asks again.
  void retry_now();
  /// See CoordinatorDriver::store_allowance(). A request that a slow disk has held up is answered only a
  /// moment after the disk recovers, so a smaller allowance takes effect after a link timeout.
  void allow(Duration allowance, Time now);

  /// Throws Malformed if the head cannot be read, or is another cluster's.
  News receive(StoreReply reply, Time now);
  /// Retries what is pending, and reads the head if nothing has been asked for `probe_interval`. A root
  /// `needs_proof`, so its reads are ordered with the writes and advance confirmed_at().
  void poll(PollClock& clock, Duration probe_interval, bool needs_proof);

  [[nodiscard]] const Head& head() const { return head_; }
  /// The head was current at some moment after this.
  [[nodiscard]] Time confirmed_at() const { return confirmed_at_; }
  /// As confirmed_at(), but by a read that may have been stale. It serves only to choose who tries.
  [[nodiscard]] Time seen_at() const { return seen_at_; }
  /// seen_at(), but without the part of that request's time which was allowed for.
  [[nodiscard]] Time answered_at() const { return answered_at_; }
  [[nodiscard]] Duration allowance() const { return allowance_; }
  [[nodiscard]] bool writing() const { return !writes_.empty() || (deposit_ && deposit_->awaited_until); }
  /// The age of the oldest pending write.
  [[nodiscard]] Duration writing_for(Time now) const {
    return writes_.empty() ? Duration(0) : now - writes_.front().since;
  }
  [[nodiscard]] Duration write_time() const { return write_time_; }
  [[nodiscard]] bool fits_one_write(const Batch& batch, std::uint64_t usual_bytes) const {
    return batch.frame->size() <= most_bytes(usual_bytes);
  }
  [[nodiscard]] bool reading() const { return read_.has_value(); }
  [[nodiscard]] bool can_erase(const Ledger& ledger) const { return ledger.trimmed().batches > head_.erased; }
  [[nodiscard]] const std::string& error() const { return error_; }

 private:
  struct Pending {
    StoreRequest request;
    Time since;
    Time retry_at;
    std::vector<std::uint64_t> attempts;

    [[nodiscard]] bool includes(std::uint64_t id) const;
  };

  struct Write : Pending {
    Head head;

    [[nodiscard]] const std::string& head_bytes() const { return *request.puts.back().second; }
  };

  struct Issued {
    Time at;
    bool is_linearizable = false;
  };

  /// A batch whose last piece has yet to be written.
  struct Unfinished {
    std::size_t piece_bytes = 0;
    Duration usual_write_time{};
    std::size_t offset = 0;
    Time piece_at = kLongAgo;
  };

  /// The one try to deposit the batch that is being committed.
  struct Deposit {
    LogPoint point;
    std::uint64_t request = 0;
    std::optional<Time> awaited_until;  ///< Empty once it is answered or given up.
    Frame reference;                    ///< Null unless it was made.
  };

  /// The most that one write takes of a batch.
  [[nodiscard]] std::uint64_t most_bytes(std::uint64_t usual_bytes) const;
  std::pair<std::string, Frame> next_value(const Batch& batch, std::uint64_t usual_bytes, Time now);
  void write(const Head& head, StoreRequest request, Time now);
  void read(KeyRange range, Time now);
  void attempt(Pending& pending, Time now);
  void note_attempt(Pending& pending, std::uint64_t id, Time now) const;
  std::uint64_t issue(StoreRequest request, Time now);
  void note_failure(const StoreReply& reply, Time now);
  HeadChange follow_head(const StoreReply& reply, Time now);
  void repeat_writes(Time now);

  const Config& config_;
  CoordinatorDriver& driver_;
  Head head_;
  std::string head_bytes_;
  std::uint64_t head_known_from_ = 0;  ///< Replies to requests before this may show an older head.
  Time confirmed_at_ = kLongAgo;
  Time seen_at_ = kLongAgo;
  Time answered_at_ = kLongAgo;
  Duration allowance_{};
  Time allowed_at_ = kLongAgo;
  std::string error_;

  std::uint64_t next_id_ = 1;
  std::map<std::uint64_t, Issued> issued_;
  Time issued_at_ = kLongAgo;
  Time proof_asked_at_ = kLongAgo;  ///< Of the last request that was linearizable.
  Time probe_at_ = Time::max();     ///< Soon after a failure, unless something else is asked first.
  std::deque<Write> writes_;
  std::optional<Pending> read_;
  std::optional<Deposit> deposit_;
  std::optional<Unfinished> unfinished_;
  Duration write_time_{};  ///< Smoothed. A write is not repeated merely for being as slow as the others.
  std::uint64_t page_batches_ = 8;

  std::uint64_t ledger_bytes_ = 0;
  std::uint64_t unsaved_cost_ = 0;
};

}  // namespace gracetree::protocol
