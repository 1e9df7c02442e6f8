#include "gracetree/processor.hpp"

#include "host/pin/pinner.hpp"
#include "host/read/exemption.hpp"
#include "host/recovery/rescue.hpp"
#include "host/segment/attachment.hpp"
#include "host/write/writer.hpp"

namespace gracetree {
namespace host {
namespace {

Place join_as_processor(Tracker& tracker, std::string_view text) {
  const Name name = to_name(text, "a processor's name");
  tracker.segment.admit_processor();
  if (const auto place = join_or_rescue(tracker, Role::processor, name)) return *place;
  throw DomainFull("the domain is full: it was made with max_processors = " +
                   std::to_string(tracker.header.shape.processors));
}

}  // namespace

// A processor's place in its domain, and the sides that use it.
class Member {
 public:
  Member(Tracker& tracker, std::string_view name, Admission admission, SafePointWatch& watch)
      : tracker_(tracker),
        place_(join_as_processor(tracker, name)),
        sections(tracker, place_.id, admission, watch),
        writer(tracker, place_, sections),
        pinner(tracker, place_) {
    sections.link();
  }

  // Only the thread that holds the place's mutex can leave. If that thread has ended, it is adopted.
  ~Member() {
    sections.unlink();
    if (!tracker_.segment.usable() || !tracker_.roster.held(place_)) return;
    if (thread_ != std::this_thread::get_id())
      die("a processor was destroyed by another thread than its own");
    sections.abandon();
    writer.drop_drafts();
    writer.release_queues();
    tracker_.roster.leave(place_);
  }

  bool may_use() const noexcept { return is_lent_ || thread_ == std::this_thread::get_id(); }
  std::uint64_t life_token() const noexcept { return place_.life.token(place_.id); }

  // Takes the processor out of its section for the length of a wait, which is thus a safe point.
  template <class Wait>
  Status pause_for(Wait wait) noexcept {
    if (!tracker_.segment.usable()) return Status::invalid;
    if (sections.in_scope() || sections.manual_depth() > 0) return Status::in_section;
    if (sections.mode() != Mode::busy) return wait();
    sections.begin_wait();
    const Status status = wait();
    sections.end_wait();
    return status;
  }

 private:
  Tracker& tracker_;
  Place place_;
  std::thread::id thread_ = std::this_thread::get_id();
  bool is_lent_ = lends_processors();

 public:
  Sections sections;
  Writer writer;
  Pinner pinner;
};

}  // namespace host

void Draft::drop() noexcept {
  host::note_done();
  writer_->drop(*this);
}

Processor::Processor(Domain domain, std::string_view name, Admission admission)
    : tree_(&domain.attachment_->tracker.tree),
      domain_(std::move(domain)),
      member_(
          std::make_unique<host::Member>(domain_.attachment_->usable().tracker, name, admission, watch_)) {}

Processor::~Processor() = default;

void Processor::busy() noexcept { member_->sections.go_busy(); }

Status Processor::try_busy(std::chrono::nanoseconds limit) noexcept {
  if (const Status status = try_lock(limit); status != Status::ok) return status;
  busy();
  unlock();
  return Status::ok;
}

void Processor::go_idle() noexcept {
  member_->sections.go_idle();
  member_->writer.offer_frees();
}

void Processor::go_offline() noexcept {
  member_->sections.set_mode(Mode::offline);
  if (!domain_.inherited()) member_->writer.release_queues();
}

Mode Processor::mode() const noexcept { return member_->sections.mode(); }

// The usual report touches nothing of the processor's but its watch. The newest number goes back if a copy is
// written over the segment.
void Processor::pass_safe_point() noexcept {
  const std::uint32_t detour = watch_.detour.load(host::kRelaxed);
  if (--watch_.countdown <= 0 || watch_.guards != SafePointWatch::kBusy ||
      (detour & ~host::Sections::kUnclimbed) != host::Sections::kLeaveAtEnd || !*watch_.usable ||
      Ticket{watch_.started->load(host::kRelaxed)} < Ticket{watch_.seen}) [[unlikely]]
    return member_->sections.pass_safe_point();
  host::report_newest(*tree_, watch_, detour & host::Sections::kUnclimbed);
}

std::chrono::nanoseconds Processor::time_yielded() const noexcept { return member_->sections.time_yielded(); }

void Processor::finish_lock(bool swapped) noexcept { member_->sections.finish_entry(swapped); }

Status Processor::try_lock(std::chrono::nanoseconds limit) noexcept {
  if (domain_.inherited()) return Status::invalid;
  return member_->sections.try_enter(limit) ? Status::ok : Status::timed_out;
}

void Processor::finish_unlock() noexcept { member_->sections.finish_exit(); }
bool Processor::in_section() const noexcept { return member_->sections.in_section(); }

void Processor::require_own_thread() const noexcept {
  if (!member_->may_use())
    host::die("a processor is being used by another thread than its own, as after a co_await");
}

void Processor::require_section() const noexcept {
  require_own_thread();
  if (!in_section())
    host::die("a read outside every section: the processor is not busy, guarded or in an interrupt");
}

InterruptToken Processor::enter_interrupt() noexcept { return member_->sections.enter_interrupt(); }
void Processor::exit_interrupt(InterruptToken token) noexcept { member_->sections.exit_interrupt(token); }

Interrupt::Interrupt(Processor& processor) noexcept
    : processor_(processor),
      prior_depth_(processor.member_->sections.manual_depth()),
      prior_guards_(processor.watch_.guards) {
  processor_.member_->sections.enter_trampoline();
}

Interrupt::~Interrupt() { processor_.member_->sections.exit_trampoline(prior_depth_, prior_guards_); }

std::uint64_t Processor::life_token() const noexcept { return member_->life_token(); }
host::Writer& Processor::writer() noexcept { return member_->writer; }

Pin Processor::pin(Ref block) noexcept { return member_->pinner.take(block, member_->sections.in_section()); }

Draft Processor::allocate(std::size_t bytes) noexcept { return member_->writer.allocate(bytes); }

Status Processor::replace(Slot& slot, Ref expected, Draft& draft, const Change& change) noexcept {
  return member_->writer.replace(slot, &expected, &draft, change);
}

Status Processor::replace(Slot& slot, Draft&& draft, const Change& change) noexcept {
  return member_->writer.replace(slot, nullptr, &draft, change);
}

Status Processor::erase(Slot& slot, Ref expected, const Change& change) noexcept {
  return member_->writer.replace(slot, &expected, nullptr, change);
}

BatchResult Processor::replace(std::span<Swap> swaps, const Disposal& disposal) noexcept {
  return member_->writer.replace(swaps, disposal);
}

void Processor::prefetch(Ref block) const noexcept { member_->writer.prefetch(block); }

void Processor::prepare_to_retire(std::size_t bytes) noexcept { member_->writer.prepare_to_retire(bytes); }

Status Processor::retire(Ref block, const Disposal& disposal) noexcept {
  return member_->writer.retire(block, disposal);
}

Status Processor::defer(std::span<const std::byte> payload, const Disposal& disposal) noexcept {
  return member_->writer.defer(payload, disposal);
}

Ref Processor::keep(Draft&& draft) noexcept { return member_->writer.keep(draft); }
std::size_t Processor::collect() noexcept { return member_->writer.collect(); }
void Processor::open_gate(std::uint64_t gate) noexcept {
  host::note_done();
  member_->writer.open_gate(gate);
}

Status Processor::synchronize(std::chrono::nanoseconds limit) noexcept {
  return member_->pause_for([&] { return domain_.synchronize(limit); });
}

Status Processor::synchronize_expedited(std::chrono::nanoseconds limit) noexcept {
  return member_->pause_for([&] { return domain_.synchronize_expedited(limit); });
}

Status Processor::barrier(std::chrono::nanoseconds limit) noexcept {
  return member_->pause_for([&] { return domain_.barrier(member_->writer.finish_frees(limit)); });
}

}  // namespace gracetree
