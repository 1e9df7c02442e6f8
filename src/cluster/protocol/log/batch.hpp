// The contents of the log. A batch has the same bytes in the store and on every link.
#pragma once

#include "cluster/protocol/log/record.hpp"
#include "cluster/protocol/wire/codec.hpp"

namespace gracetree::protocol {

/// What the store spends on a batch besides its bytes. It counts towards a LogPoint's offset.
inline constexpr std::uint64_t kBatchOverheadBytes = 256;
/// What a pending handler counts for besides its payload.
inline constexpr std::uint64_t kHandlerOverheadBytes = 32;
inline constexpr std::uint64_t kMaxRetiredBytes = std::uint64_t{1} << 40;
/// A run takes no more records once it is this large.
inline constexpr std::size_t kRunBytes = 128 << 10;

/// What records weigh against the caps.
struct Load {
  std::uint64_t log = 0;
  std::uint64_t retired = 0;
  std::uint64_t handlers = 0;

  static Load of(const Record& record);
  Load& operator+=(const Load& other);
  Load& operator-=(const Load& other);
  friend Load operator+(Load a, const Load& b) { return a += b; }
};

/// Consecutive records of one session. Once sent it never changes, so a repeat has the same bounds.
class Run {
 public:
  Incarnation origin;
  Session session;
  Sequence first;
  bool expedited = false;

  void append(const Record& record);
  void for_each(const std::function<void(const Record&)>& visit) const;
  [[nodiscard]] std::uint32_t count() const { return count_; }
  [[nodiscard]] Sequence last() const { return {first.value + count_ - 1}; }
  [[nodiscard]] const Load& load() const { return load_; }
  /// About its encoded size.
  [[nodiscard]] std::size_t size() const { return records_.bytes.size() + 32; }

  static void fields(auto& self, auto& visit) {
    visit(self.origin, self.session, self.first, self.expedited, self.records_);
  }
  void after_decode();

 private:
  void tally(const Record& record);

  Blob records_;
  // Derived from the records.
  std::uint32_t count_ = 0;
  Load load_;
  std::uint64_t last_retired_ = 0;
  std::uint64_t last_client_ = 0;
  std::uint64_t last_client_sequence_ = 0;
};

/// Makes an incarnation a member, or starts a later session of one.
struct Join {
  Identity identity;
  Position seen;  ///< The sender's ledger, which did not show it as departed.

  static void fields(auto& self, auto& visit) { visit(self.identity, self.seen); }
  void after_decode() const { require(identity.handler_kinds.size() <= kMaxHandlerKinds, "too many kinds"); }
};

enum class Departure : std::uint8_t {
  kLeft,
  kProvenGone,  ///< A successor on its machine has proof that its readers are gone.
  kFenced,
  kLast = kFenced,
};

struct Remove {
  Incarnation incarnation;
  Departure why = Departure::kLeft;

  static void fields(auto& self, auto& visit) { visit(self.incarnation, self.why); }
};

/// These cluster-wide handlers have run.
struct Handled {
  std::vector<Position> tickets;

  static void fields(auto& self, auto& visit) { visit(self.tickets); }
};

/// Batches through this point may be erased.
struct Trim {
  LogPoint through;

  static void fields(auto& self, auto& visit) { visit(self.through); }
};

using Control = std::variant<Join, Remove, Handled, Trim>;

/// Its records take the positions after `previous`; the rest takes the one after those.
struct BatchBody {
  LogPoint previous;
  Epoch epoch;
  Position freed_through;
  std::vector<Run> runs;
  std::vector<Control> controls;

  static void fields(auto& self, auto& visit) {
    visit(self.previous, self.epoch, self.freed_through, self.runs, self.controls);
  }
  void after_decode() const { require(freed_through <= previous.position, "it frees ahead of the log"); }
};

struct Batch : BatchBody {
  /// `bytes` is the message that holds `body`.
  Batch(BatchBody body, Frame bytes);

  [[nodiscard]] bool expedited() const;
  /// Visits each run with the position of its first record.
  void for_each_run(auto visit) const {
    Position position = previous.position.next();
    for (const Run& run : runs) {
      visit(run, position);
      position.value += run.count();
    }
  }

  Frame frame;
  LogPoint point;
};

}  // namespace gracetree::protocol
