// The contents of the log. A batch has the same bytes in the store and on every link.
#pragma once

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/log/client_table.hpp"
#include "cluster/protocol/log/record.hpp"
#include "cluster/protocol/log/roster.hpp"
#include "cluster/protocol/log/routes.hpp"
#include "cluster/protocol/member_set.hpp"

namespace gracetree::protocol {

/// What the store spends on a batch besides its bytes. It counts towards a LogPoint's offset.
inline constexpr std::uint64_t kBatchOverheadBytes = 256;
/// What a pending handler counts for besides its payload.
inline constexpr std::uint64_t kHandlerOverheadBytes = 32;
inline constexpr std::uint64_t kMaxRetiredBytes = std::uint64_t{1} << 40;
/// A run takes no more records once it is this large.
inline constexpr std::size_t kRunBytes = 128 << 10;
/// Only a single record makes a run larger than this.
inline constexpr std::size_t kLargeRunBytes = 1 << 20;
/// How long such a run lets other writers go first. Beside a flood there would always be more.
inline constexpr Duration kLongestYield = std::chrono::milliseconds(200);

/// Flow control counts work: bytes, and this much more for each record, which every host has to apply.
inline constexpr std::uint64_t kWorkPerRecord = 32;
inline constexpr std::uint64_t kLeastCredit = 4096;

/// What records weigh against the caps.
struct Load {
  std::uint64_t log = 0;
  std::uint64_t retired = 0;
  std::uint64_t handlers = 0;

  static Load of(const Record& record) {
    const std::uint64_t handler =
        record.handler_kind == 0 ? 0 : record.handler_payload.size() + kHandlerOverheadBytes;
    return {.log = record.update.size() + handler, .retired = record.retired_bytes, .handlers = handler};
  }
  Load& operator+=(const Load& other) {
    log += other.log;
    retired += other.retired;
    handlers += other.handlers;
    return *this;
  }
  Load& operator-=(const Load& other) {
    log -= other.log;
    retired -= other.retired;
    handlers -= other.handlers;
    return *this;
  }
  friend Load operator+(Load a, const Load& b) { return a += b; }
};

/// Consecutive records of one session. Once sent it never changes, so a repeat has the same bounds.
class Run {
 public:
  Incarnation origin;
  Session session;
  Sequence first;
  bool expedited = false;
  Address member = 0;      ///< The origin's, or 0 before format 4.
  bool emergency = false;  ///< As each of its records.

  void append(const Record& record);
  /// Lets later copies of this run share its records.
  void share() { records_.share(); }
  /// `position` is the first record's.
  void for_each(Position position, const std::function<void(const LoggedRecord&)>& visit) const;
  [[nodiscard]] std::uint32_t count() const { return count_; }
  [[nodiscard]] Sequence last() const { return {first.value + count_ - 1}; }
  [[nodiscard]] const Load& load() const { return load_; }
  /// About its encoded size.
  [[nodiscard]] std::size_t size() const { return records_.view().size() + 32; }
  [[nodiscard]] std::uint64_t work() const {
    return size() + (std::uint64_t{count_} + steps_) * kWorkPerRecord;
  }
  /// Records that are not empty.
  [[nodiscard]] std::uint32_t changes() const { return changes_; }
  /// Numbered by their places in the run, from 0.
  [[nodiscard]] const std::vector<ClientSpan>& clients() const { return clients_; }

  template <class Self>
  static void fields(Self& self, auto& visit) {
    visit(self.origin, self.session, self.first, self.expedited, self.records_);
    if (visit.version() >= 3) visit(self.steps_);
    if (visit.version() >= 4) visit(self.member, self.emergency);
    if constexpr (!std::is_const_v<Self>) self.tally_decoded(visit.version());
  }

 private:
  void tally_decoded(std::uint8_t version);
  void tally(const Record& record);

  SharedBlob records_;
  std::uint32_t steps_ = 0;
  // Derived from the records.
  std::uint32_t count_ = 0;
  std::uint32_t changes_ = 0;
  Load load_;
  std::vector<ClientSpan> clients_;
  std::uint64_t last_retired_ = 0;
  std::uint64_t last_client_ = 0;
  std::uint64_t last_client_sequence_ = 0;
};

/// Makes an incarnation a member, or starts a later session of one.
struct Join {
  Identity identity;
  Position seen;  ///< The sender's ledger, which did not show it as departed.
  /// The first name in the log stays for good. A host gives it only once its replica has taken in the log so
  /// far. Format 1 had none.
  std::optional<std::string> application;

  static void fields(auto& self, auto& visit) {
    visit(self.identity, self.seen);
    if (visit.version() >= 2) visit(self.application);
  }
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
  /// If the proof is a reboot: how long that kernel has run. The root drops the request if it has heard from
  /// the incarnation since then, which shows that the machine is a clone.
  std::uint64_t booted_ms_ago = 0;
  /// If set, nothing tells that machine from a clone, and the reboot counts only if the root itself runs
  /// under this boot of its kernel.
  std::string root_boot;
  bool powered_off = false;  ///< A fence by the fencing program.

  static void fields(auto& self, auto& visit) {
    visit(self.incarnation, self.why);
    if (visit.version() >= 2) visit(self.booted_ms_ago);
    if (visit.version() >= 3) visit(self.root_boot, self.powered_off);
  }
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

/// In each root's first batch.
struct Begin {
  History history;

  static void fields(auto& self, auto& visit) { visit(self.history); }
};

/// The staged file will never be switched to.
struct Abort {
  LoadId load;
  std::string cause;  ///< For people.

  static void fields(auto& self, auto& visit) { visit(self.load, self.cause); }
};

/// Two coordinators have flushed this checkpoint.
struct Publish {
  CheckpointFile checkpoint;

  static void fields(auto& self, auto& visit) { visit(self.checkpoint); }
};

/// An incarnation that was taken for dead has been heard. It is logged so that later roots report it too.
struct Breach {
  Incarnation incarnation;
  std::string name;

  static void fields(auto& self, auto& visit) { visit(self.incarnation, self.name); }
};

/// A member was heard after a machine with its identity had booted. So no reboot proves it gone, to any root.
struct Cloned {
  Incarnation incarnation;

  static void fields(auto& self, auto& visit) { visit(self.incarnation); }
};

/// Bars all that a session has sent and the log lacks, if its records in the log still end with `accepted`.
struct Withdraw {
  Incarnation origin;
  Session session;
  Sequence accepted;

  /// The session goes on after this, which is further than any outbox reaches.
  [[nodiscard]] Sequence through() const { return {accepted.value + (std::uint64_t{1} << 32)}; }
  static void fields(auto& self, auto& visit) { visit(self.origin, self.session, self.accepted); }
};

/// Changes the cluster's settings that it names.
struct Set {
  std::uint64_t sets_before = 0;  ///< Ledger::sets(), which bars a late repeat.
  Settings settings;

  static void fields(auto& self, auto& visit) { visit(self.sets_before, self.settings); }
};

/// What the root has named a member as. See LagWatch.
struct Standing {
  Incarnation incarnation;
  bool behind = false;  ///< Silent, or over a second late in passing a batch.
  bool slow = false;    ///< It has held the writers to its own pace.

  [[nodiscard]] bool named() const { return behind || slow; }
  friend bool operator==(const Standing&, const Standing&) = default;
  static void fields(auto& self, auto& visit) { visit(self.incarnation, self.behind, self.slow); }
};

/// Raises the cluster's feature level, from the start of its batch. See feature_gate.hpp.
struct Raise {
  FeatureLevel level{};
  /// Ledger::members_changed_at() when the root had found that every member knows that level.
  Position members_at;

  static void fields(auto& self, auto& visit) { visit(self.level, self.members_at); }
};

/// The order is part of the format.
using Control =
    std::variant<Join, Remove, Handled, Trim, Begin, Stage, Abort, Publish, Breach, Cloned, Withdraw, Enlist,
                 Unlist, Resize, Set, Standing, SkipIds, Raise, Readdress, Relist, Routes>;

/// Every member that had joined by `through` has passed it, except perhaps those that are left out. They are
/// fewer than half. It ends the healthy wait and decides nothing else: see straggler_watch.hpp.
struct Punctual {
  LogPoint through;
  MemberSet left_out;

  static void fields(auto& self, auto& visit) { visit(self.through, self.left_out); }
};

/// Its records take the positions after `previous` and `skipped`; the rest takes the one after those.
struct BatchBody {
  LogPoint previous;
  Epoch epoch;
  Position freed_through;
  std::vector<Run> runs;
  std::vector<Control> controls;
  /// Positions that are left unused. Only roots of release 0.7.0 and earlier leave any.
  std::uint64_t skipped = 0;
  /// Makes the batch a Switch. It has one record, which the root made of the header.
  std::optional<Stage> switches_to;
  /// The work that each host may have on its way to the log; 0 leaves that as it was.
  std::uint64_t credit = 0;
  /// The root's wall clock, since 1970. It is for replicas, and decides nothing in the protocol.
  std::uint64_t time_ms = 0;
  /// Most members have passed this, and all that are not named as behind. None if `freed_through` is as far,
  /// as with the next.
  Position healthy_through;
  /// Each host may free its own copies through this, once its own readers have passed it.
  Position reclaimed_through;
  std::optional<Punctual> punctual;
  FeatureLevel feature_level{};  ///< The level at which its records are judged.

  static void fields(auto& self, auto& visit) {
    visit(self.previous, self.epoch, self.freed_through, self.runs, self.controls);
    if (visit.version() >= 2) visit(self.skipped, self.switches_to, self.credit);
    if (visit.version() >= 4)
      visit(self.time_ms, self.healthy_through, self.reclaimed_through, self.punctual);
    visit_vital(visit, self.feature_level);
  }
  void after_decode() const;
};

struct Batch : BatchBody {
  /// `bytes` is the message that holds `body`.
  Batch(BatchBody body, Frame bytes);

  [[nodiscard]] std::uint8_t format() const { return static_cast<std::uint8_t>(frame->front()); }
  [[nodiscard]] bool expedited() const;
  [[nodiscard]] bool has_large_run() const;
  /// Visits each run with the position of its first record.
  void for_each_run(auto visit) const {
    Position position{previous.position.value + skipped + 1};
    for (const Run& run : runs) {
      visit(run, position);
      position.value += run.count();
    }
  }

  Frame frame;
  LogPoint point;
};

}  // namespace gracetree::protocol
