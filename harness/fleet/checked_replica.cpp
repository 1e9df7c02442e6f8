#include "harness/fleet/checked_replica.hpp"

#include "classifier/table/layout.hpp"
#include "harness/fleet/member_domain.hpp"
#include "harness/fleet/observer.hpp"
#include "harness/runner/machine_limits.hpp"

namespace gracetree::fleet {
namespace {

using namespace std::chrono_literals;
using classifier::Rule;

// A host is likeliest to have been skipped after a gap.
constexpr auto kSuspectGap = 100ms;
constexpr auto kLagPeriod = 5s;
constexpr MemberIndex kMembersThatListSerials = 16;

std::unique_ptr<check::Channel> open_channel(const MemberState& board) {
  const std::string path = board.check_path.str();
  return path.empty() ? nullptr : std::make_unique<check::Channel>(path);
}

}  // namespace

CheckedReplica::CheckedReplica(const Part& part)
    : part_(part),
      board_(*part.board),
      source_(part.workload),
      serials_(part.workload),
      // A restarted agent may adopt frees as soon as it opens the domain.
      channel_(board_.may_serve ? open_channel(board_) : nullptr),
      may_hold_half_a_batch_(channel_ != nullptr),
      domain_(open_domain()),
      inner_(make_inner()) {}

Domain CheckedReplica::open_domain() {
  return open_member_domain(part_,
                            {.log_reports = false, .on_free = [this](const Free& free) { on_free(free); }});
}

std::unique_ptr<cluster::Replica> CheckedReplica::make_inner() {
  const unsigned threads = part_.launch.shares_machine ? 1 : 0;
  if (part_.launch.local_table && !classifier::TableAccess::create(domain_).index())
    source_.fill(domain_, {.threads = threads});
  return classifier::make_replica(
      domain_, {.threads = threads, .before_edit = std::bind_front(&CheckedReplica::before_edit, this)});
}

void CheckedReplica::find_checker() {
  if (!channel_ && !board_.ready) channel_ = open_channel(board_);
}

check::Stream& CheckedReplica::stream() const {
  thread_local check::Stream stream = channel_->attach();
  return stream;
}

bool CheckedReplica::open_to_readers() {
  const std::lock_guard lock(table_);
  if (board_.ready) return true;
  if (may_hold_half_a_batch_) return false;
  if (!part_.workload.machine.is_coordinator(part_.member) &&
      classifier::Table::open(domain_).value().totals().rules == 0)
    return false;
  board_.checked_after = board_.last_update.load();
  if (channel_ && board_.applied.records() != 0) {
    stream().restore_begins();
    classifier::Table::open(domain_).value().for_each([this](const Rule& rule, Ref) {
      if (rule.version == 1) return;
      stream().restored(workload::checked_rule(rule.key.number), workload::checked_tag(rule),
                        workload::checked_answer(rule));
    });
  }
  if (channel_) stream().applying(applied_);
  board_.ready = true;
  return true;
}

void CheckedReplica::applied(cluster::Position through) {
  const std::lock_guard lock(table_);
  may_hold_half_a_batch_ = false;
  const std::uint64_t before = std::exchange(applied_, static_cast<std::uint64_t>(through));
  if (!checking()) return;
  // A batch takes one position for each record, and one of its own.
  applied_ == before + 1 ? stream().nothing_to_apply(applied_) : stream().applying(applied_);
}

void CheckedReplica::note_lag(std::uint64_t position) {
  const workload::Time now = workload::Clock::now();
  const bool after_gap = now - std::exchange(last_batch_, now) > kSuspectGap;
  if (!after_gap && now - last_lag_ < kLagPeriod) return;
  last_lag_ = now;
  part_.tell(Lag{position, now.time_since_epoch().count()});
}

void CheckedReplica::begin_batch(std::span<const cluster::Record> records) {
  batch_ = std::unique_lock(table_);
  if (board_.ready && !part_.workload.machine.is_coordinator(part_.member) && !records.front().interrupted) {
    note_lag(static_cast<std::uint64_t>(records.front().position));
  }
  if (checking()) stream().applying(static_cast<std::uint64_t>(records.back().position));
  inner_->begin_batch(records);
}

void CheckedReplica::before_edit(cluster::Position position, const Rule& before, const Rule& after) {
  board_.applied.record(static_cast<std::uint64_t>(position), serials_.serial_of(after.version),
                        interrupted_);
  if (!checking()) return;
  stream().replace_begins(workload::checked_rule(after.key.number), workload::checked_tag(after),
                          workload::checked_answer(after));
  unlinking_ = workload::checked_tag(before);
}

cluster::Verdict CheckedReplica::decide(const cluster::Record& record) {
  interrupted_ = record.interrupted;
  const cluster::Verdict verdict = inner_->decide(record);
  if (unlinking_) stream().replace_done(*unlinking_);
  unlinking_.reset();
  board_.last_update.store(board_.applied.position(), std::memory_order_release);
  return verdict;
}

void CheckedReplica::end_batch() {
  inner_->end_batch();
  batch_.unlock();
}

void CheckedReplica::release(cluster::Position through) { inner_->release(through); }

// The note is the position and the tag; the position is 0 for what a snapshot displaced.
void CheckedReplica::on_free(const Free& free) {
  if (!classifier::holds_rule(free.bytes.data())) return;
  const Rule& rule = classifier::rule_in(free.bytes.data());
  if (checking() && free.note[0] > board_.checked_after) stream().freed(workload::checked_tag(rule));
  if (classifier::is_sealed_answer(&rule, rule.key.number)) {
    classifier::poison(free.bytes.data());
  } else if (!free.adopted) {
    part_.tell(Measured{.result = {.frees_repeated = 1}});
  }
}

void CheckedReplica::snapshot(std::ostream& out) {
  board_.applied.save(out);
  inner_->snapshot(out);
}

void CheckedReplica::restore(std::istream& in) {
  const std::lock_guard lock(table_);
  board_.applied.load(in);
  inner_->restore(in);
  board_.last_update = board_.applied.position();
}

Settled CheckedReplica::settle() {
  const std::lock_guard lock(table_);
  const classifier::TableSummary table = classifier::Table::open(domain_).value().summary();
  Settled settled{
      .table_digest = table.digest, .history = board_.applied.history(), .records = board_.applied.records()};
  if (part_.member < kMembersThatListSerials) settled.serials = board_.applied.serials();
  settled.leaked_blocks = count_leaks(part_, domain_);
  if (checking()) {
    classifier::Table::open(domain_).value().for_each([this](const Rule& rule, Ref) {
      if (rule.version != 1) stream().still_live(workload::checked_tag(rule));
    });
  }
  return settled;
}

}  // namespace gracetree::fleet
