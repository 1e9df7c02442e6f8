// The consumer's view of the stream that docs/internals/checker.md specifies.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>

namespace checker {

/// The number of events logged so far. The n-th event has time n, so an event at `t` came before a reader's
/// stamp `s` exactly when t <= s.
using Time = std::uint64_t;
using Tag = std::uint64_t;
using Rule = std::uint32_t;
using StreamId = std::uint32_t;

inline constexpr Time kNever = ~Time{0};
inline constexpr Tag kOriginalBit = Tag{1} << 63;
inline constexpr Rule kNoRule = 0xFFFF'FFFF;
inline constexpr Rule kSectionBegins = 0xFFFF'FFFE;
inline constexpr Rule kSectionEnds = 0xFFFF'FFFD;

/// A read, or one end of a section, with its stamp in `value`.
struct Record {
  std::uint64_t value;
  Rule rule;
  std::uint32_t answer;
};

struct Event {
  enum class Kind : std::uint32_t {
    kReplaceBegins = 1,
    kReplaceDone = 2,
    kReplaceRefused = 3,
    kFreed = 4,
    kStillLive = 5,
    kRestored = 6,
    kApplying = 7,
    kFreedElsewhere = 8,
    kDetach = 9,
    kProcessDying = 10,
    kProcessDead = 11,
    kFinish = 12,
    kRestoreBegins = 13,
    kNothingToApply = 14,
    kPinned = 15,
    kUnpinned = 16,
  };
  Kind kind;
  Rule rule;
  std::uint64_t value;
  std::uint32_t answer;
};

struct Source {
  alignas(128) std::atomic<std::uint64_t> process;  // 0 while the stream is free
  std::atomic<std::uint64_t> label;
  std::atomic<std::uint64_t> records_written;
  alignas(128) std::atomic<std::uint64_t> records_consumed;
  std::atomic<std::uint64_t> events_consumed;
};

class Input {
 public:
  /// Throws if the file is not a stream of this version.
  explicit Input(const std::string& path);
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;
  ~Input();

  std::uint64_t rules() const { return header_->rules; }
  std::uint64_t frees_in_flight() const { return header_->frees_in_flight; }
  StreamId streams() const { return static_cast<StreamId>(header_->streams); }
  /// Streams from this one up have never been attached.
  StreamId streams_used() const;
  Time clock() const { return header_->clock.load(); }

  Source& source(StreamId stream) const { return sources_[stream]; }
  std::span<const Record> records(StreamId stream) const {
    return {records_ + stream * header_->record_slots, header_->record_slots};
  }
  /// The stream that logged the event of this time, which is at most clock().
  StreamId author(Time time) const;
  /// Takes the stream's next event.
  Event take_event(StreamId stream);
  /// Lets producers reuse the log through `time`.
  void consumed(Time time) { header_->log_consumed.store(time); }

 private:
  struct Header {
    std::uint64_t magic, rules, streams, record_slots, event_slots, log_slots, frees_in_flight;
    std::atomic<std::uint64_t> checker_ready;
    alignas(128) std::atomic<Time> clock;
    alignas(128) std::atomic<Time> log_consumed;
    alignas(128) std::atomic<std::uint64_t> attach_cursor;
  };

  int file_;
  std::size_t bytes_ = 0;
  Header* header_ = nullptr;
  const std::atomic<std::uint64_t>* log_ = nullptr;
  Source* sources_ = nullptr;
  const Record* records_ = nullptr;
  const Event* events_ = nullptr;
};

}  // namespace checker
