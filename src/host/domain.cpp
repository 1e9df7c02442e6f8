#include "gracetree/domain.hpp"

#include "host/free/barrier.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/shortage.hpp"
#include "host/read/sections.hpp"
#include "host/segment/attachment.hpp"
#include "host/segment/ownership.hpp"
#include "host/survey.hpp"

namespace gracetree {

using host::Urgency;

Domain::Domain(std::shared_ptr<host::Attachment> attachment)
    : attachment_(std::move(attachment)), base_(attachment_->tracker.segment.base()) {}

Domain Domain::open(std::string_view name, const Options& options) {
  Domain domain(host::Attachment::open(host::Segment::path_of(name, options.directory), options));
  domain.attachment_->name = name;
  return domain;
}

Domain Domain::anonymous(const Options& options) {
  if (options.heap_bytes == 0) throw Error("heap_bytes must not be 0");
  return Domain(host::Attachment::open({}, options));
}

bool Domain::remove(std::string_view name, const std::filesystem::path& directory) {
  return host::Segment::remove(host::Segment::path_of(name, directory));
}

bool Domain::remove_if_abandoned(std::string_view name, const std::filesystem::path& directory) {
  return host::Segment::remove_if_abandoned(host::Segment::path_of(name, directory));
}

void Domain::export_to(std::string_view name, const std::filesystem::path& file, const Options& options) {
  const host::CancellationHeld held;
  host::Segment::export_to(host::Segment::path_of(name, options.directory), file, options);
}

void Domain::import_from(const std::filesystem::path& file, std::string_view name, const Options& options) {
  const host::CancellationHeld held;
  host::Segment::import_from(file, host::Segment::path_of(name, options.directory), options, false);
}

void Domain::import_copy(const std::filesystem::path& file, std::string_view name, const Options& options) {
  const host::CancellationHeld held;
  host::Segment::import_from(file, host::Segment::path_of(name, options.directory), options, true);
}

void Domain::vouch(std::string_view name, Origin origin, const Options& options) {
  const host::CancellationHeld held;
  const host::Segment opened(host::Segment::path_of(name, options.directory), options,
                             host::Purpose::ordinary, origin);
}

std::vector<SegmentInfo> Domain::list(const std::filesystem::path& directory) {
  return host::Segment::list(directory);
}

const std::string& Domain::name() const noexcept { return attachment_->name; }

const std::filesystem::path& Domain::directory() const noexcept {
  return attachment_->tracker.options.directory;
}

DomainId Domain::id() const noexcept { return attachment_->tracker.segment.holdings.header->id; }

std::optional<Owner> Domain::owner() const { return host::read_owner(attachment_->tracker.segment); }

bool Domain::set_owner(const std::optional<Owner>& expected, Owner desired) const {
  return host::change_owner(attachment_->usable().tracker.segment, expected, std::move(desired));
}

std::size_t Domain::block_bytes(Ref block) const noexcept {
  const auto id = attachment_->tracker.heap.locate(block);
  if (!id) return 0;
  host::Heap& heap = attachment_->tracker.heap;
  if (heap.checks().on() && heap.state(*id).use() != host::Use::free) [[unlikely]]
    heap.checks().allow(heap.contents(*id));  // The caller may now use them all.
  return heap.bytes(*id);
}

std::size_t Domain::rounded_bytes(std::size_t bytes) noexcept {
  return bytes == 0 || bytes > kMaxBlockBytes ? 0 : host::kClasses[host::class_of(bytes)].bytes;
}

void Domain::reserve(std::size_t bytes) const {
  if (!attachment_->usable().tracker.heap.reserve(bytes))
    host::throw_errno("cannot reserve " + std::to_string(bytes) + " bytes", errno);
}

Status Domain::back(std::span<std::byte> part) const noexcept {
  const host::Segment& segment = attachment_->tracker.segment;
  const std::size_t offset = segment.offset_of(part.data()) - segment.offset_of(segment.heap.data());
  if (offset > segment.heap.size() || part.size() > segment.heap.size() - offset) return Status::invalid;
  return segment.commit_huge(part) ? Status::ok : Status::memory_full;
}

std::span<std::byte> Domain::region(std::string_view name, std::size_t bytes) const {
  host::Tracker& tracker = attachment_->usable().tracker;
  const std::span<std::byte> found = tracker.directory.region(name, bytes, tracker.roster);
  tracker.segment.show_in_core_dump();
  tracker.heap.checks().allow(found);
  return found;
}

std::span<std::byte> Domain::find_region(std::string_view name) const {
  const std::span<std::byte> found = attachment_->usable().tracker.directory.find_region(name);
  attachment_->tracker.segment.show_in_core_dump();
  return found;
}

Slot& Domain::root(std::string_view name) const { return attachment_->usable().tracker.directory.root(name); }

Kind Domain::register_kind(std::string_view name, KindHandler handler) const {
  return attachment_->usable().kinds.add(name, std::move(handler));
}

Kind Domain::kind(std::string_view name) const { return attachment_->usable().tracker.directory.kind(name); }

Status Domain::synchronize(std::chrono::nanoseconds limit) const noexcept {
  return wait(attachment_->tracker.grace.ticket(), limit);
}

Status Domain::synchronize_expedited(std::chrono::nanoseconds limit) const noexcept {
  if (const Status status = attachment_->may_wait(); status != Status::ok) return status;
  host::Grace& grace = attachment_->tracker.grace;
  return grace.can_expedite() ? grace.wait(grace.ticket(), Urgency::expedited, limit,
                                           [this] { host::Sections::tend_in_wait(attachment_->tracker); })
                              : Status::over_limit;
}

Status Domain::barrier(std::chrono::nanoseconds limit) const noexcept {
  if (const Status status = attachment_->may_wait(); status != Status::ok) return status;
  if (host::Sections::runs_frees_in_another_copy(attachment_->tracker)) return Status::in_section;
  return host::barrier(attachment_->tracker, attachment_->closures, limit);
}

Status Domain::wait(Ticket ticket, std::chrono::nanoseconds limit) const noexcept {
  if (const Status status = attachment_->may_wait(); status != Status::ok) return status;
  return attachment_->tracker.grace.wait(ticket, Urgency::normal, limit,
                                         [this] { host::Sections::tend_in_wait(attachment_->tracker); });
}

Ticket Domain::start_grace_period() const noexcept {
  host::Grace& grace = attachment_->tracker.grace;
  const Ticket ticket = grace.ticket();
  if (!inherited()) grace.start_paced(ticket, host::Pace::asked, host::now());
  return ticket;
}

bool Domain::poll(Ticket ticket) const noexcept {
  return !inherited() && attachment_->tracker.grace.poll(ticket);
}

Status Domain::expedite(Ticket& ticket) const noexcept {
  if (inherited()) return Status::invalid;
  host::Grace& grace = attachment_->tracker.grace;
  if (!grace.can_expedite()) return Status::over_limit;
  ticket = grace.ticket();
  grace.start_paced(ticket, host::Pace::expedited, host::now());
  return Status::ok;
}

Status Domain::defer(std::function<void()> closure, std::size_t bytes) const {
  using enum host::Closures::Refusal;
  if (inherited()) return Status::invalid;
  host::full_fence();  // [A], as in Grace::ticket()
  try {
    return attachment_->closures.add(std::move(closure), bytes, bytes == 0 ? never : allowed, *attachment_);
  } catch (const std::bad_alloc&) {
    return Status::memory_full;
  } catch (const host::Shortage&) {
    return Status::memory_full;
  }
}

void Domain::open_gate(std::uint64_t gate) const noexcept {
  host::note_done();
  if (attachment_->tracker.queues.open_gate(gate))
    attachment_->tracker.header.reaping.summon_now(host::now());
}

std::uint64_t Domain::gate() const noexcept { return attachment_->tracker.header.gate.load(); }

Status Domain::free_now(Ref block) const noexcept {
  host::Heap& heap = attachment_->tracker.heap;
  const auto id = heap.locate(block);
  if (!id || inherited()) return Status::invalid;
  host::note_done();
  const host::BlockVersion claim{*id, heap.state(*id)};
  const host::Pins& pins = attachment_->tracker.pins;
  if (pins.any() && pins.held({&claim, 1}).any()) return Status::conflict;
  return claim.state.use() == host::Use::live && heap.release(claim) ? Status::ok : Status::invalid;
}

void Domain::set_apart(Ref block) const noexcept {
  host::Heap& heap = attachment_->tracker.heap;
  const auto id = heap.locate(block);
  if (!id) return;
  const host::BlockVersion claim{*id, heap.state(*id)};
  if (claim.state.use() == host::Use::live) heap.advance(claim, host::Use::live, host::BlockState::kSetApart);
}

std::shared_ptr<void> Domain::subscribe(std::function<void(const Report&)> callback) const {
  const std::uint64_t subscription = attachment_->usable().stall_detector.subscribe(std::move(callback));
  return {attachment_.get(), [attachment = attachment_, subscription](void* /*unused*/) {
            if (attachment->tracker.segment.usable()) attachment->stall_detector.unsubscribe(subscription);
          }};
}

Membership Domain::membership() const noexcept { return attachment_->tracker.door.membership(); }

bool Domain::change_membership(Membership expected, Membership desired) const noexcept {
  return attachment_->tracker.door.change(expected, desired);
}

Status Domain::wait_until_admitted(std::chrono::nanoseconds limit) const noexcept {
  return attachment_->tracker.door.wait(limit) ? Status::ok : Status::timed_out;
}

std::vector<ProcessorInfo> Domain::readers() const { return host::list_readers(attachment_->tracker); }

Counters Domain::counters() const { return host::read_counters(attachment_->tracker); }
Snapshot Domain::snapshot() const { return host::take_snapshot(attachment_->tracker); }
Census Domain::census() const { return attachment_->tracker.heap.census(); }
HeapUsage Domain::heap_usage() const { return attachment_->tracker.heap.usage(); }

bool Domain::inherited() const noexcept { return !attachment_->tracker.segment.usable(); }

}  // namespace gracetree
