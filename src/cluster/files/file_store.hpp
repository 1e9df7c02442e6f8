// One member's files: loads, checkpoints and rollback images, each under the name of its contents.
//
// - Only collect() removes a file, and only one that is not pinned. A file that cannot be read, or is
//   damaged, stays until a whole copy takes its place, and its sound chunks are served meanwhile.
// - A file's chunks can be read as soon as they arrive, so members pass a file on while they receive it.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

#include "cluster/files/file_copy.hpp"
#include "cluster/files/removed_file.hpp"

namespace gracetree::cluster {

/// Keeps a file from being collected for as long as a copy of the pin exists.
using Pin = std::shared_ptr<const FileId>;

/// Thread-safe. Only the calls marked "quick" keep off the disk.
class FileStore {
 public:
  using Warn = std::function<void(const std::string&)>;
  enum class Medium : std::uint8_t { kDisk, kMemory };
  /// Which files may be collected. kNew spares all that were on the disk before this store was made.
  enum class Scope : std::uint8_t { kAll, kNew };

  /// A copy that one thread fills, chunk by chunk, in any order. Destroying it unfinished leaves nothing.
  class Arrival {
   public:
    Arrival(FileStore& store, Manifest manifest, Medium medium);
    ~Arrival();
    Arrival(const Arrival&) = delete;
    Arrival& operator=(const Arrival&) = delete;

    [[nodiscard]] const FileCopy& copy() const { return *copy_; }
    /// Takes the chunks that any file here has.
    void take_local_chunks(const std::function<bool()>& should_stop);
    /// False if those are not the chunk's bytes. Throws Error if they cannot be written.
    [[nodiscard]] bool add(std::size_t index, std::string_view bytes);
    /// From now on, chunks do not wait for the disk. Call catch_up() before finish().
    void run_ahead() { runs_ahead_ = true; }
    [[nodiscard]] bool catch_up(const std::function<bool()>& should_stop) {
      return draft_.catch_up(should_stop);
    }
    /// Makes the whole copy the store's.
    void finish();

   private:
    void write(std::size_t index, std::string_view bytes);

    FileStore& store_;
    Medium medium_;
    DraftFile draft_;
    std::shared_ptr<FileCopy> copy_;
    bool runs_ahead_ = false;
  };

  /// `warn` is told of each copy that turns out to be damaged or unreadable.
  FileStore(fs::path folder, Warn warn);

  /// Stores and flushes what `write` writes. If either throws, nothing is left.
  Pin put(const std::function<void(std::ostream&)>& write);
  /// Takes in a copy that has another name in the same file system. Throws Error.
  Pin adopt(const fs::path& path);
  /// Gives a flushed file another, durable name, which outlasts collect(). Throws Error.
  void link(const FileId& id, const fs::path& path);

  /// Quick. The file need not be here yet.
  Pin pin(const FileId& id);
  /// Quick.
  [[nodiscard]] bool is_pinned(const FileId& id) const;
  /// Quick. Whether collect() has anything to do.
  [[nodiscard]] bool has_garbage(Scope scope = Scope::kAll) const;
  /// The paths at which the pinned files on the disk should be.
  [[nodiscard]] std::vector<fs::path> pinned_paths() const;
  /// Removes the files that are not pinned. Throws Error.
  void collect(Scope scope = Scope::kAll);

  /// Empty if no copy here has a sound one.
  std::optional<Manifest> manifest(const FileId& id);
  std::optional<std::string> read(const FileId& id, std::size_t index);
  /// Reads the chunks that this process has not found sound yet, and returns is_whole().
  bool verify(const FileId& id, const std::function<bool()>& should_stop = {});

  /// Quick. Whether this process has found every chunk sound, and has seen none fail since.
  [[nodiscard]] bool is_whole(const FileId& id) const;
  /// Quick. Whole, and on the disk.
  [[nodiscard]] bool is_flushed(const FileId& id) const;
  /// Quick. Whole, or on the disk with no fault found so far.
  [[nodiscard]] bool may_be_whole(const FileId& id) const;
  /// Quick. Whether there is any copy, sound or not.
  [[nodiscard]] bool has_copy(const FileId& id) const;

  /// Quick. Rises whenever a copy on the disk is replaced, which leaves its other names with the old one.
  [[nodiscard]] std::uint64_t repairs() const;
  /// Quick. Rises whenever a list or a chunk arrives.
  [[nodiscard]] std::uint64_t arrivals() const;
  /// Quick. Changes whenever a chunk of this file arrives, or is first found sound.
  [[nodiscard]] std::uint64_t arrivals(const FileId& id) const;
  void await_arrival(std::uint64_t seen, std::chrono::milliseconds limit) const;

 private:
  struct Entry {
    std::weak_ptr<const FileId> pin;
    bool on_disk = false;            // A file has its name.
    bool inherited = false;          // From an earlier process.
    std::shared_ptr<FileCopy> kept;  // Null until it is opened.
    Medium medium = Medium::kDisk;   // Of `kept`.
    std::shared_ptr<FileCopy> arriving;
    std::string problem;  // The last that was warned of.

    [[nodiscard]] bool is_garbage(Scope scope) const {
      return pin.expired() && !arriving && (scope == Scope::kAll || !inherited);
    }
  };

  [[nodiscard]] fs::path path_of(const std::string& name) const { return folder_ / name; }
  [[nodiscard]] Entry entry_of(const FileId& id) const;
  std::shared_ptr<FileCopy> kept_copy(const std::string& name);
  std::optional<std::string> try_read(FileCopy& copy, std::size_t index);
  void free_in_steps(const RemovedFile& file) const;
  void keep(DraftFile& draft, const std::shared_ptr<FileCopy>& copy, Medium medium);
  void note_problem(const std::string& name, const std::string& problem);
  void note_arrival();

  const fs::path folder_;
  const Warn warn_;
  std::mutex names_mutex_;    // Held while a name in the folder changes. Taken before mutex_.
  mutable std::mutex mutex_;  // Guards the rest, and is never held during a call to the disk.
  mutable std::condition_variable arrived_;
  std::map<std::string, Entry> entries_;  // By name.
  std::uint64_t arrivals_ = 0;
  std::uint64_t repairs_ = 0;
};

/// Reads every file of a store that no agent has open, and changes nothing. Says what is wrong with the first
/// that is damaged or cannot be read; empty if none is.
std::string check_stored_files(const fs::path& folder);

}  // namespace gracetree::cluster
