// The producer side of the external checker's stream; docs/internals/checker.md has the format and the rules.
//
// One Session a host starts `gracetree-check`. Each process opens a Channel on the session's path. Each
// thread takes a Stream from it, and one more for each depth of signal handler that reads.
//
//   reader   wait_for_room(n) while idle; enter; begin_section(n); read(...) x n; end_section(); leave
//   writer   replace_begins(rule, tag, answer); the replacement; replace_done(old) or replace_refused()
//   freer    freed(tag), from the tracker's free observer
//
// No record is dropped: a producer that outruns the checker waits.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "harness/runner/shared_file.hpp"

namespace gracetree::check {

/// Names one version of one rule for the whole run. Tags of replacements are unique, also among refused
/// attempts and across restarts, and lie between 1 and 2^63 - 1.
enum class Tag : std::uint64_t { kNone = 0 };

/// The expected rule of a packet that matches nothing; its read has Tag::kNone.
inline constexpr std::uint32_t kNoRule = 0xFFFF'FFFF;

/// The tag of the version of `rule` that the table starts with. Its answer is `rule`.
constexpr Tag original_tag(std::uint32_t rule) { return Tag{(std::uint64_t{1} << 63) | rule}; }

namespace layout {

enum class EventKind : std::uint32_t {
  kReplaceBegins = 1,
  kReplaceDone,
  kReplaceRefused,
  kFreed,
  kStillLive,
  kRestored,
  kApplying,
  kFreedElsewhere,
  kDetach,
  kProcessDying,
  kProcessDead,
  kFinish,
  kRestoreBegins,
  kNothingToApply,
  kPinned,
  kUnpinned,
};

struct Event {
  EventKind kind;
  std::uint32_t rule;
  std::uint64_t value;
  std::uint32_t answer;
  std::uint32_t unused;
};

struct Record {
  std::uint64_t value;
  std::uint32_t rule;
  std::uint32_t answer;
};
inline constexpr std::uint32_t kBeginMark = 0xFFFF'FFFE;
inline constexpr std::uint32_t kEndMark = 0xFFFF'FFFD;

struct Header {
  std::uint64_t magic, rules, streams, record_slots, event_slots, log_slots, frees_in_flight;
  std::atomic<std::uint64_t> checker_ready;
  alignas(128) std::atomic<std::uint64_t> clock;
  alignas(128) std::atomic<std::uint64_t> log_consumed;
  alignas(128) std::atomic<std::uint64_t> attach_cursor;
  std::atomic<std::uint64_t> last_tag;
};

struct StreamHeader {
  alignas(128) std::atomic<std::uint64_t> owner;
  std::atomic<std::uint64_t> label;
  std::atomic<std::uint64_t> records_written;
  alignas(128) std::atomic<std::uint64_t> records_consumed;
  std::atomic<std::uint64_t> events_consumed;
};

}  // namespace layout

class Channel;

/// One thread's records, at one handler depth. Every member is async-signal-safe. A copy of a Stream that
/// fork() left in a child must be neither used nor destroyed.
class Stream {
 public:
  Stream() = default;
  Stream(Stream&& other) noexcept;
  Stream& operator=(Stream&& other) noexcept;
  ~Stream();
  explicit operator bool() const noexcept { return channel_ != nullptr; }

  /// Whether a section of `reads` reads can start without waiting. A handler that has no room should return
  /// without reading.
  bool has_room(std::uint32_t reads) noexcept {
    if (written_ + reads + 2 <= limit_) return true;
    limit_ = header_->records_consumed.load(std::memory_order_acquire) + mask_ + 1;
    return written_ + reads + 2 <= limit_;
  }
  /// Sleeps until has_room(reads). Call it idle, or the wait holds up grace periods.
  void wait_for_room(std::uint32_t reads) noexcept;

  /// Call once the tracker protects the thread, before at most `reads` reads.
  void begin_section(std::uint32_t reads) noexcept {
    if (!has_room(reads)) wait_for_room(reads);
    put({clock_->load(std::memory_order_acquire), layout::kBeginMark, 0});
  }
  /// A lookup that should have matched `expected_rule` found this tag and answer in the table.
  void read(std::uint32_t expected_rule, Tag tag, std::uint32_t answer) noexcept {
    put({static_cast<std::uint64_t>(tag), expected_rule, answer});
  }
  /// Call while the tracker still protects the thread.
  void end_section() noexcept {
    // Keeps the section's reads before the clock's, so that the stamp is later than the start of every
    // replacement that they saw. Pairs with the release by which the writer published that version.
    std::atomic_thread_fence(std::memory_order_acquire);
    put({clock_->load(std::memory_order_acquire), layout::kEndMark, 0});
  }

  /// Whether `events` more, up to 1,024, can be logged without waiting, short of a flood from other threads.
  bool has_event_room(std::uint32_t events) const noexcept;
  /// Sleeps until has_event_room(events). A writer calls it before it enters its section.
  void wait_for_event_room(std::uint32_t events) const noexcept;

  /// Call just before the replacement that publishes `tag`, then exactly one of the next two.
  void replace_begins(std::uint32_t rule, Tag tag, std::uint32_t answer) noexcept;
  void replace_done(Tag retired) noexcept;
  void replace_refused() noexcept;
  /// The tracker frees this version. It may come before the replace_done that names it.
  void freed(Tag tag) noexcept;

  /// Call once this process has pinned the version, in the section that read it.
  void pinned(Tag tag) noexcept;
  /// Call just before that pin is released, on any stream of the process.
  void unpinned(Tag tag) noexcept;

  /// After the run, for the current version of every replaced rule. It settles the replacements of killed
  /// writers, and makes up Verdict::table_digest.
  void still_live(Tag tag) noexcept;

  /// Replicas: a list of restored() versions follows, in place of any earlier list. Call it before any read.
  void restore_begins() noexcept;
  /// Replicas: a snapshot brought this version in place of the original. Call it before any read.
  void restored(std::uint32_t rule, Tag tag, std::uint32_t answer) noexcept;
  /// Replicas: this host is about to apply the log, or a snapshot, through `position`.
  void applying(std::uint64_t position) noexcept;
  /// Replicas: the log holds no record from the last position named through `position`.
  void nothing_to_apply(std::uint64_t position) noexcept;
  /// Replicas: some host has already freed what `position` replaced, as learnt by any route.
  void freed_elsewhere(std::uint64_t position) noexcept;

 private:
  friend class Channel;
  friend class Session;

  void put(layout::Record record) noexcept {
    records_[written_ & mask_] = record;
    header_->records_written.store(++written_, std::memory_order_release);
  }
  void log(layout::EventKind kind, std::uint64_t value = 0, std::uint32_t rule = 0,
           std::uint32_t answer = 0) noexcept;
  void swap(Stream& other) noexcept;

  layout::Record* records_ = nullptr;
  layout::StreamHeader* header_ = nullptr;
  const std::atomic<std::uint64_t>* clock_ = nullptr;
  std::uint64_t mask_ = 0;
  std::uint64_t written_ = 0;
  std::uint64_t limit_ = 0;
  const Channel* channel_ = nullptr;
  layout::Event* events_ = nullptr;
  std::uint64_t events_written_ = 0;
  std::uint64_t index_ = 0;
};

/// A process's mapping of a session. It may be inherited through fork(), and must outlive its streams.
class Channel {
 public:
  /// Throws std::system_error if the session has gone.
  explicit Channel(const std::string& path);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  /// Async-signal-safe. `label`, such as a processor's number, names the stream in findings.
  Stream attach(std::uint64_t label = 0) const noexcept;
  /// A tag that no other call of this session returns.
  Tag new_tag() const noexcept;

 private:
  friend class Stream;
  friend class Session;

  template <class Ready>
  void wait_until(Ready ready) const noexcept;
  layout::Header& header() const noexcept { return *file_.at<layout::Header>(); }
  void append(std::uint64_t stream) const noexcept;

  workload::SharedFile file_;
};

struct Options {
  std::uint32_t rules = 0;            ///< Rules are numbered from 0 to rules - 1.
  std::uint32_t streams = 64;         ///< Most streams at one time: threads times (1 + handler depth).
  std::uint32_t section_reads = 256;  ///< Most reads in one section.
  std::uint32_t frees_in_flight = 1;  ///< Frees whose report one killed thread can leave to be repeated.
  std::string program;                ///< Default: `gracetree-check` beside this executable.
};

struct Verdict {
  std::uint64_t reads = 0, sections = 0, violations = 0, wrong_answers = 0;
  /// accepted = ran_once + lost + (versions freed more than once).
  std::uint64_t accepted = 0, ran_once = 0, lost = 0, repeated = 0;
  /// Frees, counted in ran_once, that were reported again after their first reporter was killed in them.
  std::uint64_t interrupted = 0;
  std::uint64_t table_digest = 0;     ///< Equal on replicas that hold the same versions.
  std::vector<std::string> findings;  ///< The first few, in words.

  bool ok() const { return violations == 0 && wrong_answers == 0 && lost == 0 && repeated == 0; }
};

/// Owns the stream's memory and the checker process, which inherits the caller's CPU affinity. It belongs
/// in a process that no fault kills.
class Session {
 public:
  explicit Session(const Options& options);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  const std::string& path() const { return file_->path(); }
  const Channel& channel() const { return *channel_; }
  pid_t checker_pid() const { return checker_; }

  /// Call before sending SIGKILL: sections that the kill cuts off are judged as open until now.
  void process_dying(pid_t process);
  /// Call once the process has been waited for. Its streams are reused.
  void process_dead(pid_t process);
  /// Call once readers have stopped and frees have drained. Throws if the checker failed.
  Verdict finish();

 private:
  void start_checker(const std::string& program);
  void close() noexcept;

  std::optional<workload::SharedFile> file_;
  int output_ = -1;
  pid_t checker_ = -1;
  std::unique_ptr<Channel> channel_;
  std::mutex mutex_;
  Stream stream_;
};

}  // namespace gracetree::check
