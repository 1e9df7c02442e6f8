#include "cluster/protocol/host/outbox.hpp"

namespace gracetree::protocol {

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
  if (has_namesake || !remembered) return Admission{Refusal::kForgotten};
  // Taking it now would put it after later records of its client.
  return search.overtaken ? std::optional(Admission{Refusal::kBusy}) : std::nullopt;
}

Refusal Outbox::check(const Load& load, const Ledger& ledger) const {
  if (load.log > kMaxRecordBytes || load.retired > config_.retired_limit ||
      load.handlers > config_.handler_limit) {
    return Refusal::kTooLarge;
  }
  const Load total = ledger.load() + load_ + load;
  if (load.retired > 0 && total.retired > config_.retired_limit) return Refusal::kRetiredLimit;
  if (load.handlers > 0 && total.handlers > config_.handler_limit) return Refusal::kHandlerLimit;
  if (total.log > config_.log_limit) return Refusal::kLogFull;
  return bytes_ >= config_.pending_limit ? Refusal::kBusy : Refusal::kNone;
}

Sequence Outbox::append(const Record& record) {
  last_ = last_.next();
  if (open_ && runs_.back().size() < kRunBytes) {
    bytes_ -= runs_.back().size();
  } else {
    Run& run = runs_.emplace_back();
    run.origin = self_.incarnation;
    run.session = self_.session;
    run.first = last_;
    open_ = true;
  }
  runs_.back().append(record);
  bytes_ += runs_.back().size();
  load_ += Load::of(record);
  return last_;
}

Admission Outbox::submit(const Record& record, const Ledger& ledger) {
  const Refusal refusal = check(Load::of(record), ledger);
  if (refusal != Refusal::kNone) return {refusal};
  return {.sequence = append(record)};
}

Admission Outbox::synchronize(bool expedited, const Ledger& ledger) {
  if (expedited && expedited_.size() >= config_.expedited_limit) return {Refusal::kBusy};
  // Any record that has not been sent yet will be applied after this call, so it serves.
  if (!open_) {
    const Admission admission = submit(Record{}, ledger);
    if (admission.refusal != Refusal::kNone) return admission;
  }
  if (expedited) {
    runs_.back().expedited = true;
    expedited_.push_back({last_, {}});
  }
  return {.sequence = last_};
}

void Outbox::observe(const Batch& batch, HostDriver& driver, Time now) {
  batch.for_each_run([&](const Run& run, Position position) {
    if (runs_.empty() || run.origin != self_.incarnation || run.session != self_.session) return;
    if (run.first != runs_.front().first) return;
    for (Expedited& request : expedited_) {
      if (request.sequence >= run.first && request.sequence <= run.last()) {
        request.position = {position.value + (request.sequence.value - run.first.value)};
      }
    }
    accepted_ = runs_.front().last();
    bytes_ -= runs_.front().size();
    load_ -= runs_.front().load();
    runs_.pop_front();
    if (sent_ > 0) --sent_;
    if (runs_.empty()) open_ = false;
    progress_at_ = now;
    retries_ = 0;
    driver.accepted(run.first, run.count(), position);
  });
  while (!expedited_.empty() && expedited_.front().sequence <= accepted_ &&
         expedited_.front().position <= batch.freed_through) {
    expedited_.pop_front();
  }
}

void Outbox::rewind() {
  sent_ = 0;
  retries_ = 0;
}

void Outbox::poll(Turn& turn) {
  if (sent_ == 0 || !turn.due(progress_at_ + (3 + 2 * retries_) * config_.heartbeat)) return;
  sent_ = 0;
  retries_ = std::min(retries_ + 1, 2U);
}

void Outbox::take_unsent(std::vector<Run>& runs, Time now) {
  if (!has_unsent()) return;
  if (sent_ == 0) progress_at_ = now;
  runs.insert(runs.end(), runs_.begin() + static_cast<std::ptrdiff_t>(sent_), runs_.end());
  sent_ = runs_.size();
  open_ = false;
}

}  // namespace gracetree::protocol
