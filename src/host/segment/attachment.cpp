#include "host/segment/attachment.hpp"

#include "host/os/cancellation.hpp"
#include "host/os/exit_gate.hpp"
#include "host/read/sections.hpp"

namespace gracetree::host {
namespace {

void close(Attachment* attachment) {
  // The child of a fork() has none of the threads that the destructor would wait for.
  if (!attachment->tracker.segment.usable()) return;
  const CancellationHeld held;
  if (!on_service_thread()) {
    delete attachment;
    return;
  }
  try {
    OwnThread([attachment] { delete attachment; }).detach();  // a thread cannot wait for itself
  } catch (const std::system_error&) {
    return;  // the domain stays open until the process ends
  }
}

}  // namespace

std::shared_ptr<Attachment> Attachment::open(const std::filesystem::path& path, Options options,
                                             Purpose purpose) {
  const CancellationHeld held;
  try {
    return {new Attachment(path, std::move(options), purpose), close};
  } catch (const std::system_error& error) {
    throw_errno("cannot start a thread", error.code().value());
  }
}

Domain Attachment::open_named(std::string_view name, const Options& options, Purpose purpose) {
  Domain domain(open(Segment::path_of(name, options.directory), options, purpose));
  domain.attachment_->name = name;
  return domain;
}

Attachment::Attachment(const std::filesystem::path& path, Options options, Purpose purpose)
    : tracker(path, std::move(options), purpose) {
  if (tracker.options.on_free || tracker.options.on_report) watch_exit();
  if (tracker.options.housekeeping) start_housekeeper();
  if (tracker.options.housekeeping && tracker.options.runs_frees) sweeper_.emplace(tracker);
  stall_detector.watch([this](Instant time) { return closures.find_stuck(time); });
  stall_detector.watch([this](Instant time) {
    wake_needed_threads(time);
    return std::nullopt;
  });
  if (tracker.options.housekeeping || tracker.options.on_report) stall_detector.start();
}

// The housekeeper ends first, so that the stall detector still names what it has found.
Attachment::~Attachment() {
  housekeeper_.reset();
  stall_detector.stop();
}

std::uint64_t Attachment::pending_callbacks() const noexcept {
  const auto count = count_callbacks.load();
  return closures.pending() + (count != nullptr ? count() : 0);
}

void Attachment::start_housekeeper() {
  housekeeper_.emplace(tracker, [this] { return pending_callbacks(); });
}

void Attachment::wake_needed_threads(Instant time) {
  if (sweeper_) sweeper_->wake_if_needed(time);
  const std::uint64_t callbacks = pending_callbacks();
  const bool to_publish = std::exchange(callbacks_at_last_patrol_, callbacks) != callbacks;
  to_publish ? Housekeeper::wake(tracker) : Housekeeper::wake_if_needed(tracker, time);
}

void Attachment::try_keeping_house() noexcept {
  House found = house_.load(kRelaxed);
  if (found != House::unkept || !house_.compare_exchange_strong(found, House::changing)) return;
  const CancellationHeld held;
  try {
    if (!housekeeper_) start_housekeeper();
    stall_detector.start();
    note_release(&house_);
    house_ = House::kept;
  } catch (const std::exception&) {
    house_ = House::unkept;
  }
}

void Attachment::stop_idle_threads() noexcept {
  if (!tracker.segment.usable()) return;
  const CancellationHeld held;
  House found = House::kept;
  if (!closures.stop_if_idle() || !house_.compare_exchange_strong(found, House::changing)) return;
  note_acquire(&house_);
  housekeeper_.reset();
  stall_detector.stop();
  house_ = House::unkept;
}

Attachment& Attachment::usable() {
  if (!tracker.segment.usable())
    throw Error("this domain was opened before fork(); the child must open it again");
  return *this;
}

Status Attachment::may_wait() const noexcept {
  if (!tracker.segment.usable()) return Status::invalid;
  return Sections::may_wait(tracker) ? Status::ok : Status::in_section;
}

}  // namespace gracetree::host
