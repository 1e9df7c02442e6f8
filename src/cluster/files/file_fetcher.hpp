// Gets the files that this member lacks from other members, each on a thread and a connection of its own.
//
// A coordinator fetches from the other coordinators or from the file's origin. A host asks a coordinator for
// a source (source_tree.hpp), or failing that asks its parent for the file. Every chunk is checked, so
// a source can cost time but never change a byte.
#pragma once

#include <deque>

#include "cluster/agent/context.hpp"
#include "cluster/files/block_stream.hpp"
#include "cluster/files/disk_watch.hpp"
#include "cluster/files/file_store.hpp"
#include "cluster/files/own_link.hpp"
#include "cluster/files/workers.hpp"
#include "cluster/io/stop_flag.hpp"

namespace gracetree::cluster {

/// Thread-safe.
class FileFetcher {
 public:
  using Clock = std::chrono::steady_clock;

  /// Told how long nothing has arrived, many times a second. It throws to end the wait.
  using OnStall = std::function<void(std::chrono::milliseconds stalled)>;

  /// A file that nobody waits for is fetched slowly, so that it costs the log's traffic little. A host that
  /// is being restored does not even wait for its disk, since its copy is only a cache.
  enum class Pace : std::uint8_t { kAheadOfDisk, kFull, kBackground };

  FileFetcher(Context& context, FileStore& store) : context_(context), store_(store) {}
  ~FileFetcher() { stop(); }
  /// Ends every fetch.
  void stop() { stop_.raise(); }

  /// Works toward a whole copy for as long as the file is pinned, and on a coordinator toward a flushed one.
  /// Returns at once. Call it again from time to time, since a copy may turn out to be damaged.
  void fetch(const FileId& id, Pace pace = Pace::kFull);
  /// Names a member that has the file, for when no coordinator has it yet.
  void note_origin(const FileId& id, MemberIndex origin);
  /// Names the member through which the file must come, since its origin reaches no coordinator.
  void note_detour(const FileId& id, MemberIndex through);
  /// Names the member that sends this one the log, for when no coordinator can be reached.
  void note_parent(MemberId parent) { parent_ = parent; }
  [[nodiscard]] bool is_fetching(const FileId& id) const;
  /// While it does, no fetch can be counted on.
  [[nodiscard]] bool disk_hangs() const { return disk_.hangs(); }

  /// When more of an unfinished chunk last reached this member, or a source that it waits behind. A slow link
  /// can take longer for one chunk than a caller would wait for a sign of progress.
  [[nodiscard]] Clock::time_point part_came_at(const FileId& id) const;
  /// When a part of any file last came from a host, and not from a coordinator.
  [[nodiscard]] Clock::time_point host_sent_at() const { return host_sent_at_; }

  /// The file's contents, which can be read while they are being fetched, and while the disk hangs.
  /// `consumed` counts the bytes.
  std::unique_ptr<BlockInput> open(const FileId& id, OnStall on_stall,
                                   std::atomic<std::uint64_t>* consumed = nullptr, Pace pace = Pace::kFull);
  /// The same for a host that needs only parts of the file. The stream can seek from the end. Only what is
  /// read is fetched, if possible from a coordinator, and nothing is stored.
  std::unique_ptr<BlockInput> open_parts(const FileId& id, OnStall on_stall);
  /// Waits until this member has a whole, flushed copy of a pinned file.
  void await_flushed(const FileId& id, const OnStall& on_stall);

 private:
  class Download;
  class Fetch;
  class Wait;
  class Reader;
  class PartReader;
  struct Fetching {
    Pace pace;
    Clock::time_point part_came_at{};
  };

  struct Detour {
    FileId file;
    MemberIndex through = 0;
    Clock::time_point until;
  };

  [[nodiscard]] std::optional<MemberIndex> detour_of(const FileId& id) const;
  [[nodiscard]] bool is_done(const FileId& id) const;
  [[nodiscard]] Pace pace_of(const FileId& id) const;
  [[nodiscard]] std::optional<MemberIndex> origin_of(const FileId& id) const;
  void note_part(const FileId& id, Clock::time_point came_at);
  void note_silence(MemberIndex coordinator, bool silent);
  /// In the order in which a host asks them for a source.
  std::vector<MemberIndex> coordinators_to_ask();

  Context& context_;
  FileStore& store_;
  StopFlag stop_;
  OwnLink own_link_;
  DiskWatch disk_;
  std::atomic<MemberId> parent_ = 0;
  std::atomic<Clock::time_point> host_sent_at_{};
  mutable std::mutex mutex_;  // Guards the next four.
  std::map<FileId, Fetching> fetching_;
  std::deque<std::pair<FileId, MemberIndex>> origins_;  // The latest few.
  Detour detour_;
  std::map<MemberIndex, Clock::time_point> asked_last_until_;
  Workers workers_{16};
  Workers readers_{16};
};

/// Asks a coordinator a FileQuestion, from any thread but the event loop's. The future may never be ready.
std::future<Requests::Reply> ask_about_files(Context& context, MemberIndex coordinator, std::string question);

/// How long a coordinator gets to answer one.
inline constexpr std::chrono::milliseconds kFileQuestionTimeout{1000};

}  // namespace gracetree::cluster
