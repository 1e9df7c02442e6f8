// A domain's file and its mapping.
//
// The file is sparse. Touching a page that the file system cannot supply raises SIGBUS, even on a read,
// so every page is committed before its address is shown to anyone. A new segment is built unnamed and
// linked into place whole, so nobody ever sees, or waits for, a half-made one.
#pragma once

#include <span>

#include "gracetree/domain.hpp"
#include "host/os/errors.hpp"
#include "host/os/service_thread.hpp"
#include "host/segment/file.hpp"
#include "host/segment/holdings.hpp"
#include "host/segment/mapping_record.hpp"
#include "host/segment/witness.hpp"
#include "host/tree/tracking.hpp"

namespace gracetree::host {

inline constexpr std::size_t kPageBytes = 65536;  // a multiple of every architecture's page

constexpr std::size_t divide_up(std::size_t value, std::size_t unit) { return (value + unit - 1) / unit; }
constexpr std::size_t round_up(std::size_t value, std::size_t unit) { return divide_up(value, unit) * unit; }

class Segment {
 public:
  static std::filesystem::path path_of(std::string_view name, const std::filesystem::path& directory);
  static std::vector<SegmentInfo> list(const std::filesystem::path& directory);
  static bool remove(const std::filesystem::path& path);
  static bool remove_if_abandoned(const std::filesystem::path& path);

  // An empty path gives an anonymous segment, which has no file.
  Segment(const std::filesystem::path& path, const Options& options, Purpose purpose = Purpose::ordinary);
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;

  // Backs the range with memory. False if the file system is full.
  bool commit(const void* address, std::size_t bytes) const noexcept;
  // The same, on huge pages where the kernel has them. On a busy machine this takes a large part of a second.
  bool commit_huge(std::span<std::byte> range) const noexcept;
  // Frees the memory of whole pages, which then read as zero. The caller must own them.
  bool give_back(std::span<std::byte> range) const noexcept;
  // The room in the file system, as far as that is known.
  std::uint64_t free_bytes() const noexcept;
  // False, with errno ENOSPC, if the file system is known to be too full to commit the ranges.
  bool has_room(std::span<const std::span<std::byte>> ranges) const noexcept;

  // False in the child of a fork().
  bool usable() const noexcept { return *usable_flag(); }
  // After the program's code has returned to the library's. A child that it forked would go on with its
  // parent's place and frees, so that child is ended.
  void end_forked_child() const noexcept {
    if (!usable()) [[unlikely]]
      die("a child that is forked in a deleter, handler or callback must end or call exec, and not return");
  }
  const bool* usable_flag() const noexcept { return static_cast<const bool*>(usable_.get()); }
  // True for two mappings of one file.
  FileId file_id() const noexcept { return file_id_; }
  // -1 in an anonymous segment, and once the program has closed it.
  int descriptor() const noexcept { return file_.checked(); }
  const SegmentFile& file() const noexcept { return file_; }
  bool anonymous() const noexcept { return file_.get() < 0; }
  // Null in an anonymous segment.
  const MappingRecord* record() const noexcept { return record_ ? &*record_ : nullptr; }
  // Before a thread begins to change the segment, and when it has finished: so a copy made meanwhile is
  // refused.
  void note_use() const noexcept;
  const Witness& witness() const noexcept { return witness_; }
  // Options::housekeeping_cores, or their default.
  const ServiceCores& service_cores() const noexcept { return service_cores_; }
  std::byte* base() const noexcept { return base_; }
  // At least the segment's size for an address outside it.
  std::size_t offset_of(const void* address) const noexcept {
    return reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(base_);
  }
  // The same, for an address up to the heap's end in this or any other mapping of the file in this process.
  std::optional<std::size_t> offset_in_file(const void* address) const noexcept {
    const std::size_t bytes = offset_of(heap.data()) + heap.size();
    if (offset_of(address) < bytes) [[likely]]
      return offset_of(address);
    return MappingRecord::offset_in(file_id_, bytes, address);
  }
  const Shape& shape() const noexcept { return header->shape; }

  Header* header = nullptr;
  std::span<Presence> presences;
  std::span<std::byte> old_actors;  // see upgrade.hpp
  std::span<Span> spans;
  std::span<Word> class_spans;     // for each size class, a bit for each span that may have a free block
  std::span<Word> pending_queues;  // a bit for each queue that may hold entries
  std::span<Word> freers;          // a bit for each actor that has ever claimed a free
  // Committed as they come into use:
  std::span<Queue> queues;
  std::span<Word> block_states;
  std::span<std::byte> heap;
  // Committed from the start, like the first group:
  std::span<Actor> actors;
  Tracking tracking;
  Holdings holdings;

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(void* address) const noexcept;
  };
  using Mapping = std::unique_ptr<void, Unmap>;

  enum class Found : std::uint8_t { opened, none, removed, locked };

  static Mapping reserve(std::size_t bytes, int protection) noexcept;
  Found open_existing(const std::filesystem::path& path, const Options& options);
  Shape read_shape(const std::filesystem::path& path);
  bool upgrade(const std::filesystem::path& path);
  void resize(std::size_t bytes) const;
  std::uint64_t uncommitted_bytes(std::span<const std::byte> range) const noexcept;
  bool create(const std::filesystem::path& path, const Options& options, Purpose purpose);
  std::size_t lay_out(const Shape& shape, std::uint32_t version = kSegmentVersion);
  bool map_shared(std::size_t bytes) noexcept;
  bool map_unlocked(std::size_t bytes) noexcept;
  void map(const Shape& shape);
  void stop_locking_early(const Shape& shape) noexcept;
  bool commit_between(const void* first, const void* end) const noexcept;
  bool commit_records() const noexcept;
  void initialise(const Shape& shape, const Options& options);
  void mark_in_use() const;

  // copies.cpp
  bool adopt_copy(const std::filesystem::path& path);
  void notice_restore(const std::filesystem::path& path) const;
  bool seal_is_gone(const std::filesystem::path& path) const;
  void seal(const std::filesystem::path& path) const;
  bool overtaken() const noexcept;
  bool went_back() const;
  bool is_filled(std::span<const std::byte> range) const noexcept;
  bool written_over() const noexcept;
  bool filled_unwitnessed() const noexcept;
  std::size_t ready_queues() const noexcept;
  std::span<std::byte> unused_queues() const noexcept;
  void make_holes() const noexcept;
  bool commit_contents();
  void take_identity();
  FileStamp stamp() const;

  ServiceCores service_cores_;
  SegmentFile file_;
  FileId file_id_;
  Witness witness_;
  Mapping mapping_;
  std::optional<MappingRecord> record_;  // ends before the mapping does
  Mapping usable_;
  std::byte* base_ = nullptr;
  std::span<std::byte> guard_;  // see stop_locking_early(). Empty if the kernel has no such pages
};

}  // namespace gracetree::host
