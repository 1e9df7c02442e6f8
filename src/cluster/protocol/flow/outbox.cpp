#include "cluster/protocol/flow/outbox.hpp"

#include "cluster/protocol/invariant.hpp"

namespace gracetree::protocol {
namespace {

/// How far empty records may take the log past its limit. A rollback and a listing each begin with one.
constexpr std::uint64_t kRoomForEmptyRecords = 4 << 20;
/// Large runs have this much room beside `pending_limit`: all that one client may leave unanswered.
constexpr std::uint64_t kRoomForLargeRuns = 4 * kMaxRecordBytes;

}  // namespace

std::string_view describe(Refusal refusal) {
  switch (refusal) {
    case Refusal::kNone:
      return "not refused";
    case Refusal::kNotMember:
      return "this host is not a member of the cluster";
    case Refusal::kUnavailable:
      return "no root can be reached: this host is cut off, or the coordinators lack a quorum or disk space";
    case Refusal::kRetiredLimit:
      return "too many retired bytes are waiting for a grace period";
    case Refusal::kLogFull:
      return "the log is full: a host is behind, or too few coordinators can write checkpoints";
    case Refusal::kHandlerLimit:
      return "too many cluster-wide handlers are waiting to run";
    case Refusal::kBusy:
      return "too many of this host's requests are waiting";
    case Refusal::kTooLarge:
      return "the record is too large";
    case Refusal::kForgotten:
      return "the record was resent, and it cannot be told whether its first copy was accepted";
  }
  return "unknown refusal";
}

std::optional<Admission> Outbox::recall(const Record& record, const Ledger& ledger, bool has_namesake) const {
  if (record.client == 0 || !record.resent) return std::nullopt;
  ClientSearch search{record.client, record.client_sequence};
  for (const Run& run : runs_) {
    for (const ClientSpan& span : run.clients()) search.look_at(span, run.first.value);
    if (search.number) return Admission{.sequence = {*search.number}};
  }
  const bool remembered = ledger.clients().search(self_.name, record.sent_after, search);
  if (search.number) return Admission{.position = {*search.number}};
  // A record that was first sent after this incarnation joined has never been in an earlier one's hands.
  const Member* self = ledger.find(self_.incarnation);
  const bool inherited = has_namesake && (self == nullptr || record.sent_after < self->joined_at);
  if (inherited || !remembered) return Admission{Refusal::kForgotten};
  // Taking it now would put it after later records of its client.
  return search.overtaken ? std::optional(Admission{Refusal::kBusy}) : std::nullopt;
}

Refusal Outbox::check(const Load& load, const Ledger& ledger, bool emergency) const {
  const std::uint64_t log_room = usable(config_.log_limit, emergency) - idle_log_bytes(config_.log_limit);
  if (load.log > kMaxRecordBytes || load.log > log_room || load.retired > config_.retired_limit ||
      load.handlers > config_.handler_limit) {
    return Refusal::kTooLarge;
  }
  const Load total = ledger.load_with_files(config_, emergency) + load_ + load;
  if (load.retired > 0 && total.retired > std::max(load.retired, usable(config_.retired_limit, emergency)))
    return Refusal::kRetiredLimit;
  if (load.handlers > 0 && total.handlers > config_.handler_limit) return Refusal::kHandlerLimit;
  if (total.log > usable(config_.log_limit, emergency)) return Refusal::kLogFull;
  std::uint64_t large = 0;
  for (const Large& run : large_) large += run.bytes;
  return bytes_ >= config_.pending_limit + std::min(large, kRoomForLargeRuns) ? Refusal::kBusy
                                                                              : Refusal::kNone;
}

const Outbox::Large* Outbox::first_uncommitted_large() const {
  for (const Large& run : large_) {
    if (committed_ == 0 || run.last > runs_[committed_ - 1].last()) return &run;
  }
  return nullptr;
}

bool Outbox::window_is_open() const {
  const Large* large = first_uncommitted_large();
  return work_ < window() + (large != nullptr ? large->work : 0);
}

bool Outbox::has_room(const Ledger& ledger) const {
  return window_is_open() ||
         check({.log = 1, .retired = 1, .handlers = load_.handlers > 0 ? 1U : 0U}, ledger) != Refusal::kNone;
}

Sequence Outbox::append(const Record& record) {
  last_ = last_.next();
  // The root shares out whole runs, so a small credit needs small ones.
  if (open_ && runs_.back().emergency == record.emergency && runs_.back().size() < kRunBytes &&
      runs_.back().work() < window() / 4) {
    bytes_ -= runs_.back().size();
    work_ -= runs_.back().work();
  } else {
    Run& run = runs_.emplace_back();
    run.origin = self_.incarnation;
    run.member = self_.address;
    run.session = self_.session;
    run.first = last_;
    run.emergency = record.emergency;
    open_ = true;
  }
  runs_.back().append(record);
  bytes_ += runs_.back().size();
  work_ += runs_.back().work();
  load_ += Load::of(record);
  if (runs_.back().size() > kLargeRunBytes)
    large_.push_back({last_, runs_.back().size(), runs_.back().work()});
  return last_;
}

Admission Outbox::submit(const Record& record, const Ledger& ledger) {
  const Load load = Load::of(record);
  const Refusal refusal = check(load, ledger, record.emergency);
  const bool is_spared = refusal == Refusal::kLogFull && load.log == 0 &&
                         ledger.load().log < config_.log_limit + kRoomForEmptyRecords;
  if (refusal != Refusal::kNone && !is_spared) return {refusal};
  if (!record.resent && !record.past_credit && !window_is_open()) return {Refusal::kBusy};
  return {.sequence = append(record)};
}

Admission Outbox::synchronize(bool expedited, const Ledger& ledger) {
  if (expedited && expedited_.size() >= config_.expedited_limit) return {Refusal::kBusy};
  // Any record that has not been sent yet will be applied after this call, so it serves.
  if (!open_) {
    // An empty record needs no credit: without any, it stays unsent, and serves all later calls too.
    const Refusal refusal = check(Load::of(Record{}), ledger);
    if (refusal != Refusal::kNone) return {refusal};
    append(Record{});
  }
  if (expedited) {
    runs_.back().expedited = true;
    expedited_.push_back({last_, {}});
  }
  return {.sequence = last_};
}

void Outbox::note_committed(Sequence through, Time now) {
  for (; committed_ < runs_.size() && runs_[committed_].last() <= through; ++committed_) {
    const std::uint64_t work = runs_[committed_].work();
    work_ -= work;
    if (committed_ < sent_) sent_work_ -= work;
    ramp_ = std::min(ramp_ + 3 * work, config_.pending_limit);
    progress_at_ = now;
    unanswered_ = answered_ = 0;
  }
  if (timed_ && timed_->first <= through) {
    send_gap_.note_answer(now - timed_->second);
    timed_.reset();
  }
  sent_ = std::max(sent_, committed_);
  if (committed_ == runs_.size()) open_ = false;
}

void Outbox::observe(const Batch& batch, HostDriver& driver, Time now) {
  if (lost_track_) return;
  // A Grant is newer than the batches that are still in the tree.
  if (batch.credit != 0 && committed_ == 0) credit_ = batch.credit;
  batch.for_each_run([&](const Run& run, Position position) {
    if (runs_.empty() || run.origin != self_.incarnation || run.session != self_.session) return;
    if (run.first != runs_.front().first) return;
    for (Expedited& request : expedited_) {
      if (request.sequence >= run.first && request.sequence <= run.last()) {
        request.position = {position.value + (request.sequence.value - run.first.value)};
      }
    }
    accepted_ = runs_.front().last();
    note_committed(accepted_, now);
    progress_at_ = now;
    bytes_ -= runs_.front().size();
    load_ -= runs_.front().load();
    runs_.pop_front();
    std::erase_if(large_, [this](const Large& each) { return each.last <= accepted_; });
    --committed_;
    --sent_;
    driver.accepted(run.first, run.count(), position);
  });
  for (const Control& control : batch.controls) {
    const auto* withdraw = std::get_if<Withdraw>(&control);
    if (withdraw == nullptr || withdraw->origin != self_.incarnation || withdraw->session != self_.session ||
        withdraw->accepted != accepted_)
      continue;
    note_withdrawn(withdraw->through());
    driver.withdrawn();
  }
  note_complete(batch.freed_through);
}

void Outbox::find_track(const Ledger& ledger, HostDriver& driver) {
  const Member* self = ledger.find(self_.incarnation);
  if (!lost_track_ || self == nullptr) return;
  accepted_ = self->accepted;
  if (accepted_ < last_) return;
  lost_track_ = false;
  expedited_.clear();
  note_withdrawn(accepted_);
  driver.withdrawn();
}

std::optional<Withdraw> Outbox::withdrawal(const Ledger& ledger) const {
  if (lost_track_) return Withdraw{self_.incarnation, self_.session, accepted_};
  if (runs_.empty() || committed_ > 0 || answered_ == 0) return std::nullopt;
  const Load& next = runs_.front().load();
  const Load held = ledger.load();
  const bool emergency = runs_.front().emergency;
  const bool waits = (next.handlers > 0 && held.handlers > config_.handler_limit) ||
                     (next.retired > 0 && held.retired > 0 &&
                      held.retired + next.retired > usable(config_.retired_limit, emergency)) ||
                     (runs_.front().changes() > 0 &&
                      ledger.load_with_files(config_, emergency).log >= usable(config_.log_limit, emergency));
  if (!waits) return std::nullopt;
  return Withdraw{self_.incarnation, self_.session, accepted_};
}

void Outbox::note_withdrawn(Sequence through) {
  std::erase_if(expedited_, [this](const Expedited& request) { return request.sequence > accepted_; });
  runs_.clear();
  large_.clear();
  committed_ = sent_ = 0;
  open_ = false;
  last_ = accepted_ = through;
  load_ = {};
  bytes_ = work_ = sent_work_ = 0;
  rewind();
}

void Outbox::note_complete(Position through) {
  while (!expedited_.empty() && expedited_.front().sequence <= accepted_ &&
         expedited_.front().position <= through)
    expedited_.pop_front();
}

void Outbox::receive(const Grant& grant, Time now) {
  if (grant.credit != 0) credit_ = grant.credit;
  note_committed(grant.committed, now);
  if (!grant.probed || grant.probed->number <= stale_probes_) return;
  unanswered_ = 0;
  ++answered_;
  if (!grant.probed->lacks_after) return;
  // If the store was put back to an older copy, it lacks even what an earlier root called committed.
  for (; committed_ > 0 && runs_[committed_ - 1].last() > *grant.probed->lacks_after; --committed_) {
    work_ += runs_[committed_ - 1].work();
    sent_work_ += runs_[committed_ - 1].work();
  }
  rewind_to(*grant.probed->lacks_after);
}

void Outbox::rewind_to(Sequence received) {
  for (; sent_ > committed_ && runs_[sent_ - 1].last() > received; --sent_)
    sent_work_ -= runs_[sent_ - 1].work();
  timed_.reset();
  stale_probes_ = probes_;
  unanswered_ = answered_ = 0;
}

std::optional<Probe> Outbox::poll(PollClock& clock, const Ledger& ledger, Duration allowance) {
  if (sent_ == 0) {
    if (clock.now() - progress_at_ > config_.unavailable_after)
      ramp_ =
          std::max(4 * kLeastCredit, config_.burst_work / std::max<std::size_t>(1, ledger.members().size()));
    return std::nullopt;
  }
  // Records that are held at a cap wait for long, and the root is asked less and less often.
  const Duration patience = 3 * config_.heartbeat / 2 * (1 << std::min(answered_, 3U)) + allowance / 2;
  if (!clock.due(std::max(progress_at_, probed_at_) + patience)) return std::nullopt;
  probed_at_ = clock.now();
  clock.wake_by(probed_at_ + patience);
  ++unanswered_;
  ensure(committed_ <= sent_ && sent_ <= runs_.size(),
         "an outbox has committed, then sent, then unsent runs");
  ensure(!open_ || sent_ < runs_.size(), "a run never grows once it has been sent");
  return Probe{self_.incarnation, self_.session, runs_[sent_ - 1].last(), ++probes_};
}

void Outbox::take_unsent(std::vector<Run>& runs, Time now) {
  if (has_unsent() && sent_ == committed_) progress_at_ = now;
  for (; has_unsent(); ++sent_) {
    if (!timed_) timed_.emplace(runs_[sent_].last(), now);
    runs_[sent_].share();
    runs.push_back(runs_[sent_]);
    sent_work_ += runs_[sent_].work();
  }
  if (sent_ == runs_.size()) open_ = false;
}

}  // namespace gracetree::protocol
