// A domain's file and its mapping.
//
// The file is sparse. Touching a page that the file system cannot supply raises SIGBUS, even on a read,
// so every page is committed before its address is shown to anyone. A new segment is built unnamed and
// linked into place whole, so nobody ever sees, or waits for, a half-made one.
#pragma once

#include <span>

#include "gracetree/domain.hpp"
#include "host/os/errors.hpp"
#include "host/os/exit_gate.hpp"
#include "host/os/memory_limits.hpp"
#include "host/os/service_thread.hpp"
#include "host/os/sparse_range.hpp"
#include "host/pin/records.hpp"
#include "host/segment/core_dump.hpp"
#include "host/segment/file.hpp"
#include "host/segment/holdings.hpp"
#include "host/segment/mapping_record.hpp"
#include "host/segment/sentinel.hpp"
#include "host/segment/side_table.hpp"
#include "host/tree/tracking.hpp"

namespace gracetree::host {

inline constexpr std::size_t kPageBytes = 65536;  // a multiple of every architecture's page

constexpr std::size_t divide_up(std::size_t value, std::size_t unit) { return (value + unit - 1) / unit; }
constexpr std::size_t round_up(std::size_t value, std::size_t unit) { return divide_up(value, unit) * unit; }

// Why a file is not trusted; see copies.cpp.
enum class Doubt : std::uint8_t { copy, partly_overwritten, overwritten_in_use, unrecorded_end };
[[noreturn]] void refuse_copy(const std::filesystem::path& path, Doubt doubt);

// What earlier versions had, and only an upgrade reads; see upgrade.hpp.
struct OldRecords {
  Header* header = nullptr;
  std::span<std::byte> actors;  // of version 1
  std::span<Word> tracking;     // these two of version 3
  Word* uses_at_end = nullptr;
};

class Segment {
 public:
  static std::filesystem::path path_of(std::string_view name, const std::filesystem::path& directory);
  static std::string name_of(const std::filesystem::path& path);
  // Whether `gracetree up` and `init` give such names.
  static bool is_named_as_member(std::string_view domain);
  static std::vector<SegmentInfo> list(const std::filesystem::path& directory);
  static bool remove(const std::filesystem::path& path);
  static bool remove_if_abandoned(const std::filesystem::path& path);
  // See Domain::export_to() and import_from().
  static void export_to(const std::filesystem::path& path, const std::filesystem::path& target,
                        Options options);
  static void import_from(const std::filesystem::path& source, const std::filesystem::path& path,
                          const Options& options, bool may_be_copy);

  // An empty path gives an anonymous segment, which has no file. For `vouched`, see Domain::vouch().
  Segment(const std::filesystem::path& path, const Options& options, Purpose purpose = Purpose::ordinary,
          std::optional<Origin> vouched = {});
  ~Segment() = default;
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;

  // Backs the range with memory. False if the file system or the control group is full.
  bool commit(const void* address, std::size_t bytes) const noexcept;
  // The same, on huge pages where the kernel has them. On a busy machine this takes a large part of a second.
  bool commit_huge(std::span<std::byte> range) const noexcept;
  // Frees the memory of whole pages, which then read as zero. The caller must own them.
  bool give_back(std::span<std::byte> range) const noexcept;
  // The room in the file system and the control group, as far as that is known.
  std::uint64_t free_bytes() const noexcept;
  // False, with errno ENOSPC, if that room is too little to commit the ranges.
  bool has_room(std::span<const std::span<std::byte>> ranges) const noexcept;

  // Puts what the heap has grown by into this process's core dump.
  void show_in_core_dump() const noexcept;

  // False in the child of a fork().
  bool usable() const noexcept { return *usable_flag(); }
  // After the program's code has returned to the library's. A child that it forked would go on with its
  // parent's place and frees, so that child is ended.
  void end_forked_child() const noexcept {
    if (!usable()) [[unlikely]]
      die_as_forked_child();
  }
  // Ends the process if a copy has been written over the file since this handle opened it.
  void end_if_overwritten() const noexcept {
    if (sentinel_ && usable()) sentinel_->end_if_overwritten();
  }
  const bool* usable_flag() const noexcept { return static_cast<const bool*>(usable_.get()); }
  // True for two mappings of one file.
  FileId file_id() const noexcept { return file_id_; }
  // -1 in an anonymous segment, and once the program has closed it.
  int descriptor() const noexcept { return file_.checked(); }
  const SegmentFile& file() const noexcept { return file_; }
  // Whether anybody else has that byte of the file locked. Nothing if that cannot be told.
  std::optional<bool> is_locked(off_t offset) const noexcept;
  // The domain's home, which from now on shows every processor; see home.hpp. Nothing if it cannot.
  std::optional<FileId> rely_on_home() const noexcept;
  // Comes before each processor of this handle. Throws Error if the home would fail to show it.
  void admit_processor() const;
  bool anonymous() const noexcept { return file_.get() < 0; }
  // Null in an anonymous segment.
  const MappingRecord* record() const noexcept { return record_ ? &*record_ : nullptr; }
  // Counts the barriers that are waiting through this handle.
  Word& barriers() const noexcept { return record_ ? record_->tally().own_barriers : anonymous_barriers_; }
  // Always, but during exit(). A barrier then counts through any of this process's handles of the domain.
  bool may_run_handlers(const ExitPass& pass) const noexcept;
  // Options::housekeeping_cores, or their default.
  const ServiceCores& service_cores() const noexcept { return service_cores_; }
  std::byte* base() const noexcept { return base_; }
  // At least the segment's size for an address outside it.
  std::size_t offset_of(const void* address) const noexcept {
    return reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(base_);
  }
  // The same, for an address in this or any other mapping of the file in this process.
  std::optional<std::size_t> offset_in_file(const void* address) const noexcept {
    if (offset_of(address) < bytes_) [[likely]]
      return offset_of(address);
    return MappingRecord::offset_in(file_id_, bytes_, address);
  }
  const Shape& shape() const noexcept { return front_->shape; }
  SideTable side_table() const noexcept { return {block_states, header->shape}; }

  Header* header = nullptr;
  std::span<Presence> presences;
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
  PinRecords pins;
  OldRecords old;

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(void* address) const noexcept;
  };
  using Mapping = std::unique_ptr<void, Unmap>;

  // Between the end of the mapping and the bytes that count openings; see copies.cpp.
  static constexpr std::size_t kHoleBytes = 32 << 20;

  // Later versions have the same records.
  static constexpr std::uint32_t kLastLayoutVersion = 4;

  enum class Found : std::uint8_t { opened, none, removed, locked };

  // A value of HoldingsHeader::tripwire. Any other but TripwirePlace::record means that there is none.
  static constexpr std::uint64_t kBrokenTripwire = 2;
  struct TripwirePlace {
    std::size_t offset;
    std::uint64_t record;
  };

  struct Unopened {};
  Segment(std::filesystem::path directory, const Options& options, Unopened);
  static Mapping reserve(std::size_t bytes, int protection) noexcept;
  Found open_existing(const std::filesystem::path& path, const Options& options, Purpose purpose,
                      std::optional<Origin> vouched);
  Shape read_shape(const std::filesystem::path& path);
  std::uint64_t uncommitted_bytes(std::span<const std::byte> range) const noexcept;
  bool group_admits(std::span<const std::byte> range) const noexcept;
  bool populate(const void* address, std::size_t bytes) const noexcept;
  void make_unnamed(const std::filesystem::path& path, const Options& options);
  bool create(const std::filesystem::path& path, const Options& options, Purpose purpose);
  std::size_t lay_out(const Shape& shape, std::uint32_t version = kSegmentVersion);
  std::size_t length_after(std::uint64_t openings) const noexcept { return bytes_ + kHoleBytes + openings; }
  bool map_shared(std::size_t bytes) noexcept;
  bool map_unlocked(std::size_t bytes) noexcept;
  void map(const Shape& shape);
  void stop_locking_early(const Shape& shape) noexcept;
  void place_on_nodes(const Shape& shape) const;
  bool commit_between(const void* first, const void* end) const noexcept;
  bool commit_records() const noexcept;
  void initialise(const Shape& shape, const Options& options, std::span<const unsigned> cores);
  void rank_cores(std::span<const unsigned> cores) noexcept;
  void begin_core_dump(const Options& options);
  void mark_in_use() const;

  // upgrade.cpp and old_copies.cpp
  bool is_upgraded() const noexcept {
    return front_->openings.load() != 0 && shape().version >= kLastLayoutVersion;
  }
  bool upgrade(const std::filesystem::path& path, std::optional<Origin> vouched);
  void convert_records(const std::filesystem::path& path, std::optional<Origin> vouched);
  void switch_version(const std::filesystem::path& path);
  void notice_version_3_restore(const std::filesystem::path& path) const;
  bool judge_old_segment(const std::filesystem::path& path, std::optional<Origin> vouched) const;

  // copies.cpp
  void begin_use(const std::filesystem::path& path, Purpose purpose);
  bool admit_original(const std::filesystem::path& path, std::optional<Origin> vouched);
  void require_finished(const std::filesystem::path& path) const;
  bool is_overwritten_in_use() const;
  bool is_known_copy() const;
  bool is_suspect(const std::filesystem::path& path) const;
  bool has_held_sentinel() const noexcept;
  bool overtaken() const noexcept;
  void name_both_ends() const noexcept;
  bool has_ends_of_two_domains() const noexcept;
  bool is_too_long(const std::filesystem::path& path) const;
  TripwirePlace tripwire_place() const noexcept;
  bool test_tripwire(const std::filesystem::path& path, std::uint64_t openings) const;
  void lay_tripwire(const std::filesystem::path& path) const;
  void take_identity();
  FileStamp stamp() const;

  // backup.cpp
  void fill_from(const std::filesystem::path& source, const std::filesystem::path& path,
                 bool may_be_copy) const;
  void take_over(const std::filesystem::path& path);
  void forget_processes() noexcept;
  void forget_machine();
  bool commit_contents();

  std::filesystem::path directory_;
  ServiceCores service_cores_;
  MemoryLimits memory_limits_;
  SegmentFile file_;
  FileId file_id_;
  Mapping mapping_;
  std::optional<SparseRange> sparse_;  // these three end before the mapping does
  mutable std::optional<Sentinel> sentinel_;
  std::optional<MappingRecord> record_;
  std::optional<Sentinel::KeptFile> kept_file_;  // stands in for `file_` once the program has closed that
  mutable Word anonymous_barriers_{0};
  mutable std::optional<CoreDump> core_dump_;  // once the segment is open, if it has a heap
  bool locks_home_ = false;
  Mapping usable_;
  std::byte* base_ = nullptr;
  std::size_t bytes_ = 0;  // of the mapping
  Front* front_ = nullptr;
  std::span<Futex> sentinels_;
  Back* back_ = nullptr;
};

}  // namespace gracetree::host
