// A domain: one tracker and one heap in a shared-memory segment.
//
//   const Domain domain = Domain::open("routes");   // in each process
//   Processor self(domain, "writer");               // in each thread; see processor.hpp
//   self.replace(domain.root("default"), self.make<Route>(gateway));
//   domain.barrier();                               // the old route has been freed
//
// Limits: 65,536 processors, 512 GiB of heap, 1,024 regions and roots, 127 kinds, names of 63 bytes.
// Costs: opening maps the segment and starts three threads, so keep a handle. Creating takes about 2 KB of
// memory for each of max_processors. Set-up calls throw Error; those marked noexcept return a Status.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gracetree/heap_usage.hpp"
#include "gracetree/identity.hpp"
#include "gracetree/membership.hpp"
#include "gracetree/report.hpp"
#include "gracetree/snapshot.hpp"
#include "gracetree/types.hpp"

namespace gracetree {

namespace host {
class Attachment;
}

// Where named domains are kept.
inline constexpr const char* kDefaultDirectory = "/dev/shm";
// The time limit of a wait that has none.
inline constexpr std::chrono::nanoseconds kForever = std::chrono::nanoseconds::max();

// How a reader shares its core with other threads. A reader that is preempted inside a section holds up every
// free, so it is better to give up the core at a safe point. A reader with a core of its own never pauses and
// keeps its scheduling policy, whichever is chosen.
enum class Sharing : std::uint8_t {
  never_yield,       // the kernel preempts the reader anywhere, and frees wait until it runs again
  yield,             // yield to other readers, and stay outside sections while a timer tick is due
  yield_long_slice,  // also use SCHED_BATCH with a long slice, for as long as it takes turns
};

// How a domain is made and opened.
struct Options {
  // Fixed by whoever creates the segment.
  std::uint64_t heap_bytes = std::uint64_t{4} << 30;     // address space; memory is taken as it is used
  std::uint64_t retired_limit = std::uint64_t{1} << 30;  // bytes that are retired but not yet freed
  unsigned max_processors = 4096;
  unsigned fanout = 8;        // 2 to 32, of which any above 8 count as 8
  Ticket first_ticket{1};     // for tests of wrapping
  bool group_access = false;  // let the file's group open it; they can then free live memory
  Membership membership;      // an agent creates its host's domain closed to readers
  // Lets processors take pins. It is off because release 0.7.0 knows no pins, and so must not open such a
  // domain. Turn it on if you need pins and no program of that release shares the domain; see
  // journal/pins.md. With it, open() fails for a domain that was created without it, and for a cluster's
  // member.
  bool allow_pins = false;

  // Chosen by each process.
  std::filesystem::path directory = kDefaultDirectory;
  bool create = true;        // if false, open() fails when there is no such domain
  bool housekeeping = true;  // if false, start no housekeeper: for status tools, or when others do
  bool runs_frees = true;    // if false, this process runs only the heap frees of its own writers
  std::vector<unsigned> housekeeping_cores;  // empty: the cores that the process started with
  Sharing sharing = Sharing::yield_long_slice;
  std::chrono::nanoseconds stall_after = std::chrono::seconds{1};  // a longer section is reported
  std::chrono::nanoseconds hold_limit = std::chrono::seconds{1};   // how long a writer may wait at the cap
  bool log_reports = true;  // to standard error, by one of the processes that ask for it
  // Gets every report of the domain, on a thread of its own.
  std::function<void(const Report&)> on_report;
  // Gets each free that this process runs, on the thread that runs it. It must be quick, and must not
  // call into the domain. Each free is seen once, or again with `adopted` set.
  std::function<void(const Free&)> on_free;
  // This process's core dump holds this many bytes of blocks, and as many of regions. A debugger shows false
  // values for the rest.
  std::uint64_t core_dump_bytes = std::uint64_t{256} << 20;
};

// The code of a kind of free. Neither function may throw, or wait for a grace period.
struct KindHandler {
  std::function<void(const Free&)> run;
  // Asked before `run` if another thread died in the middle of this free. If it returns true, `run` is
  // skipped.
  std::function<bool(const Free&)> already_ran;
};

// A handle to a domain. Copies share one mapping; all calls are thread-safe. The mapping and this
// process's housekeepers last until the last Domain and Processor are gone. After fork(), the child must
// open the domain again.
class Domain {
 public:
  // Opens the named domain, creating it if need be. Names use letters, digits, '.', '_' and '-'.
  static Domain open(std::string_view name, const Options& options = {});
  // A domain for this process alone, which leaves nothing behind.
  static Domain anonymous(const Options& options = {});
  // Removes the name. Processes that have the domain open carry on. False if there was no such domain.
  static bool remove(std::string_view name, const std::filesystem::path& directory = kDefaultDirectory);
  // The same, but only if no process has the domain open or is opening it.
  static bool remove_if_abandoned(std::string_view name,
                                  const std::filesystem::path& directory = kDefaultDirectory);
  // Writes a checksummed backup of a domain that no process has open. Openers wait meanwhile. An earlier
  // export at `file` is replaced in one step, and any other file is refused.
  static void export_to(std::string_view name, const std::filesystem::path& file,
                        const Options& options = {});
  // Makes a domain of an export, with a new id, also after a reboot or on another machine. The name must be
  // free. A file that is damaged or cut short is refused, and leaves nothing behind.
  static void import_from(const std::filesystem::path& file, std::string_view name,
                          const Options& options = {});
  // The same for a plain copy of a segment's file. The caller must be sure that nothing changed the domain
  // while it was copied, since live blocks could otherwise be allocated a second time.
  static void import_copy(const std::filesystem::path& file, std::string_view name,
                          const Options& options = {});
  // Makes a file usable that open() refuses as a possible copy. The caller says what it is: an original keeps
  // its id, and a copy gets a new one.
  static void vouch(std::string_view name, Origin origin, const Options& options = {});
  // The domains in the directory that this user may read, by name.
  static std::vector<SegmentInfo> list(const std::filesystem::path& directory = kDefaultDirectory);

  // The name and the directory that were given to open(). The name is empty for an anonymous domain.
  const std::string& name() const noexcept;
  const std::filesystem::path& directory() const noexcept;
  // Tells this segment from one that was made again under its name, and from an import of its data.
  DomainId id() const noexcept;
  // The owner that set_owner() recorded, if any.
  std::optional<Owner> owner() const;
  // Records the owner, in one crash-safe step. False, with nothing changed, if owner() is not `expected`.
  bool set_owner(const std::optional<Owner>& expected, Owner desired) const;

  // Offset 0 of this process's mapping. base() + ref.offset() is a block's address.
  std::byte* base() const noexcept { return base_; }
  // The block's address in this process, or null.
  template <class T>
  T* get(Ref ref) const noexcept {
    return ref ? reinterpret_cast<T*>(base_ + ref.offset()) : nullptr;
  }
  // The bytes that an allocated block really has, and those that allocate(bytes) would give.
  std::size_t block_bytes(Ref block) const noexcept;
  static std::size_t rounded_bytes(std::size_t bytes) noexcept;

  // Takes memory now for the heap's next `bytes` of blocks, on huge pages where the kernel has them. Call it
  // before loading a large table: reads are up to twice as fast. Allocation by itself takes small pages.
  void reserve(std::size_t bytes) const;
  // Takes the memory for part of an extent that was allocated with Backing::later, and changes no contents.
  // Whole units of kExtentUnitBytes go on huge pages. Gives Status::memory_full if it cannot be had.
  Status back(std::span<std::byte> part) const noexcept;

  // Named, zeroed memory that lasts as long as the domain, in units of 64 KiB from the heap's capacity.
  // Every caller with the same name gets the same bytes. A domain has up to 1,024 regions and roots.
  std::span<std::byte> region(std::string_view name, std::size_t bytes) const;
  // The region, or an empty span if nobody has made it.
  std::span<std::byte> find_region(std::string_view name) const;
  // A named Slot, null at first.
  Slot& root(std::string_view name) const;

  // Lets this process run frees of the named kind, on threads of the library's. Up to 127 kinds a domain.
  Kind register_kind(std::string_view name, KindHandler handler) const;
  // Names a kind without registering code, for a process whose frees of that kind are run by others.
  Kind kind(std::string_view name) const;

  // The next four calls wait. A busy processor uses the same calls of Processor instead. They return
  // Status::in_section if the calling thread is in a section of this domain or in a handler.

  // Waits until every section that was open at the call has ended.
  Status synchronize(std::chrono::nanoseconds limit = kForever) const noexcept;
  // The same, but spends CPU and hurries readers to end sooner. May return Status::over_limit.
  Status synchronize_expedited(std::chrono::nanoseconds limit = kForever) const noexcept;
  // Waits until every free and every closure of this process's that was accepted before the call has run.
  // For a heap free that has taken effect, it waits at most 1 s for Options::on_free to return.
  // It also frees the blocks of structures whose root is freed, unless a Builder, a draft or a pin holds
  // them. The free of a pinned block runs only after the pin's release, so do not call it while you hold that
  // pin.
  Status barrier(std::chrono::nanoseconds limit = kForever) const noexcept;
  // Waits for a grace period that start_grace_period() or expedite() has named.
  Status wait(Ticket ticket, std::chrono::nanoseconds limit = kForever) const noexcept;

  // Starts a grace period without waiting. poll() does a bounded step toward it, and says if it is over.
  Ticket start_grace_period() const noexcept;
  bool poll(Ticket ticket) const noexcept;
  // The expedited form. Requests close in time share a ticket. May return Status::over_limit.
  Status expedite(Ticket& ticket) const noexcept;

  // Runs a closure over this process's own memory after a grace period, on a thread of the library's. It
  // outlives the calling thread and ends with the process. `bytes` counts against a cap of
  // Options::retired_limit a process; past it the call is refused, unless `bytes` is 0.
  Status defer(std::function<void()> closure, std::size_t bytes = 64) const;

  // Lets gated frees up to and including `gate` run. The gate never closes again.
  void open_gate(std::uint64_t gate) const noexcept;
  // The highest gate that has been opened.
  std::uint64_t gate() const noexcept;

  // Frees a block that no reader can reach, with no grace period, handler or observer. Gives Status::conflict
  // if the block is pinned.
  Status free_now(Ref block) const noexcept;
  // For the classifier; not for programs. Lets an unlinked block, other than an extent, outlive its
  // structure. The caller is in a section that reached the block through the root.
  void set_apart(Ref block) const noexcept;

  // As Options::on_report, until the result is dropped.
  [[nodiscard]] std::shared_ptr<void> subscribe(std::function<void(const Report&)> callback) const;

  // For a cluster's agent, which alone changes the membership. The change fails unless it was `expected`.
  Membership membership() const noexcept;
  bool change_membership(Membership expected, Membership desired) const noexcept;
  // Waits until the membership admits readers.
  Status wait_until_admitted(std::chrono::nanoseconds limit = kForever) const noexcept;
  // The live processors that are busy or in a section, except those with Admission::exempt. If the membership
  // stopped admitting readers before the call, no other processor is reading or can begin to read.
  std::vector<ProcessorInfo> readers() const;

  // Totals for the whole domain. Like the next three, it blocks and wakes nobody.
  Counters counters() const;
  // Every processor's state. Takes time in proportion to max_processors.
  Snapshot snapshot() const;
  // Counts every block. Takes time in proportion to the heap in use.
  Census census() const;
  // Takes as long as census().
  HeapUsage heap_usage() const;

  // True in the child of a fork(), where this handle and its processors no longer work.
  bool inherited() const noexcept;

 private:
  friend class Processor;
  friend class host::Attachment;
  explicit Domain(std::shared_ptr<host::Attachment> attachment);

  std::shared_ptr<host::Attachment> attachment_;
  std::byte* base_;
};

}  // namespace gracetree
