// A page beside a segment's file, which sees the segment's bytes go back when a backup is written over them.
//
// Every use of a domain ends with a place being left, or with its thread's death. The witness follows both:
//   - It has the count of uses, which is raised in the segment first.
//   - It has twins: robust mutexes that threads lock before they take a place. The kernel marks a dead
//     thread's mutexes from the newest to the oldest, and goes no further once it fails. So if it has marked
//     a twin, it has marked the place.
// So a segment that nobody has written over is never behind its witness, however its processes ended. A
// witness that is missing, old or unmarked proves nothing, and the domain works without one.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <functional>

#include "host/segment/holdings.hpp"

namespace gracetree::host {

class Witness {
 public:
  // One stay in a place: the domain's id, and a Life::token().
  struct Stay {
    std::uint64_t domain;
    std::uint64_t life;

    bool operator==(const Stay&) const = default;
  };

  struct alignas(64) Twin {
    pthread_mutex_t mutex;  // touched only by the thread in `claim`
    Word claim;             // 0, or a process's token and a thread's id. Claimed by swap
    Word domain;  // these two are a Stay. `life` is not 0 only while the place's mutex is locked too
    Word life;
  };

  Witness() = default;
  Witness(const Witness&) = delete;
  Witness& operator=(const Witness&) = delete;
  ~Witness() { close(); }

  // Each takes the segment's path, and the status and stamp of its file.
  // Finds nothing if the witness is another file's, or if more users can write it than can write the segment.
  void open(const std::filesystem::path& segment, const struct stat& status, const FileStamp& stamp);
  // Unless one is open. If it fails, that is left to a later opener.
  void create(const std::filesystem::path& segment, const struct stat& status, const FileStamp& stamp);
  static void remove(const std::filesystem::path& segment);
  void close() noexcept;

  void note_uses(std::uint64_t uses) const noexcept;
  std::uint64_t uses() const noexcept;

  // Before the calling thread locks a place. Null if no twin is to be had, or the thread has enough.
  Twin* lock_twin(std::uint64_t process) const noexcept;
  // Once the place is the thread's.
  static void begin(Twin* twin, Stay stay) noexcept;
  // Before the thread unlocks the place. Returns its twin, if it has one.
  Twin* end(std::uint64_t process, Stay stay) const noexcept;
  static void unlock(Twin* twin) noexcept;
  // Makes the twins of processes that have ended available again.
  void reclaim(const std::function<bool(std::uint64_t process)>& has_ended) const;
  // Whether the kernel has marked the end of a stay for which `goes_on` is true.
  bool saw_end(const std::function<bool(Stay)>& goes_on) const;

 private:
  struct Page;
  std::span<Twin> twins() const noexcept;

  Page* page_ = nullptr;
};

}  // namespace gracetree::host
