// A process's whole presence in a domain: its view, and its threads.
#pragma once

#include "host/free/closures.hpp"
#include "host/free/kind_runner.hpp"
#include "host/free/sweeper.hpp"
#include "host/recovery/housekeeper.hpp"
#include "host/recovery/stall_detector.hpp"

namespace gracetree::host {

class Attachment : public std::enable_shared_from_this<Attachment> {
 public:
  // An empty path gives an anonymous domain.
  static std::shared_ptr<Attachment> open(const std::filesystem::path& path, Options options,
                                          Purpose purpose = Purpose::ordinary);
  // As Domain::open(). The purpose is recorded only if this makes the domain.
  static Domain open_named(std::string_view name, const Options& options, Purpose purpose);
  // An anonymous domain for sections and closures alone. It takes little address space.
  static Domain without_heap(Options options) {
    options.heap_bytes = 0;
    return Domain(open({}, std::move(options)));
  }
  static Attachment& of(const Domain& domain) noexcept { return *domain.attachment_; }
  ~Attachment();

  // Throws Error in the child of a fork().
  Attachment& usable();
  // Whether the calling thread may wait for a grace period, and if not, why.
  Status may_wait() const noexcept;
  // For a domain that was opened without housekeeping, so that opening could not fail for want of a thread:
  // starts the housekeeper and the stall detector, unless they run already or no thread can be had.
  void try_keeping_house() noexcept;
  // Undoes that, and ends the closures' threads if none is pending. Waits for no reader and no closure.
  void stop_idle_threads() noexcept;

  std::string name;  // Domain::open() sets it.
  Tracker tracker;
  Closures closures{tracker};
  KindRunner kinds{tracker};
  StallDetector stall_detector{tracker};
  // Counts callbacks that wait in a queue other than `closures`. The housekeeper calls it.
  std::atomic<std::uint64_t (*)() noexcept> count_callbacks{nullptr};

 private:
  Attachment(const std::filesystem::path& path, Options options, Purpose purpose);
  std::uint64_t pending_callbacks() const noexcept;
  void start_housekeeper();
  void wake_needed_threads(Instant time);

  enum class House : std::uint8_t { unkept, changing, kept };  // whoever makes it `changing` owns the threads
  std::atomic<House> house_{House::unkept};
  std::optional<Housekeeper> housekeeper_;
  std::optional<Sweeper> sweeper_;
  std::uint64_t callbacks_at_last_patrol_ = 0;
};

}  // namespace gracetree::host
