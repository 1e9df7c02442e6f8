#include "cluster/agent/submit/submissions.hpp"

#include <algorithm>
#include <queue>

#include "cluster/agent/submit/unknown_verdict.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using protocol::Refusal;

/// While answers take longer than this, a flood's further records might miss their second, and are not taken.
constexpr auto kLateAnswer = 500ms;
/// A log that stays full for this long is held by something, and records are then refused at once.
constexpr auto kTrimWait = 500ms;
/// No record waits for a trim beyond this age, since its verdict is due within a second.
constexpr auto kOldestAwaitingTrim = 800ms;
/// What one client may hand to the host before the next is served.
constexpr std::size_t kQuantumWork = 16 << 10;
constexpr std::uint64_t kMostPastCredit = 4 * kQuantumWork;
/// A change of root is no overload, so a backlog has this long to drain after one.
constexpr auto kDrainTime = 300ms;
constexpr std::size_t kMaxUnfreed = 1 << 16;

Outcome outcome_of(Refusal refusal) {
  switch (refusal) {
    case Refusal::kNone:
      return Outcome::kOk;
    case Refusal::kNotMember:
      return Outcome::kNotMember;
    case Refusal::kUnavailable:
      return Outcome::kNoQuorum;
    case Refusal::kRetiredLimit:
      return Outcome::kRetiredLimit;
    case Refusal::kLogFull:
      return Outcome::kStoreFull;
    case Refusal::kHandlerLimit:
    case Refusal::kBusy:
      return Outcome::kBusy;
    case Refusal::kTooLarge:
      return Outcome::kTooLarge;
    case Refusal::kForgotten:
      break;
  }
  return Outcome::kUnknown;
}

/// For a resent record kBusy is final: a later record of its client is in the log.
bool may_pass(Refusal refusal, const Request& request, const RequestsHeader& header) {
  return refusal == Refusal::kRetiredLimit || refusal == Refusal::kLogFull ||
         refusal == Refusal::kHandlerLimit || refusal == Refusal::kUnavailable ||
         (refusal == Refusal::kBusy && !header.resent && request.kind == Request::Kind::kSubmit);
}

/// About what the request will add to a Run's work.
std::uint64_t work_of(const Request& request) {
  const Submission& record = request.submission;
  if (request.kind != Request::Kind::kSubmit) return 0;
  return record.update.size() + record.payload.size() + (record.steps + 1U) * protocol::kWorkPerRecord;
}

/// If not, no window will open, and it is for the host to say why it takes no records.
bool awaits_answers(const protocol::Host& host) {
  const protocol::HostStatus status = host.status();
  return status.rooted && !status.log_lost;
}

/// Throws Malformed now, so that nothing that reads the requests later can.
std::uint64_t work_of(std::string_view requests) {
  if (requests.empty()) throw Malformed("a frame with no request");
  std::uint64_t work = 0;
  while (!requests.empty()) work += work_of(Request::take_from(requests));
  return work;
}

}  // namespace

void Submissions::receive(const std::shared_ptr<Source>& source, const Frame& frame, Incarnation self) {
  SharedBytes kept = frame.share();
  std::string_view requests = *kept;
  const auto header = RequestsHeader::take_from(requests);
  const std::uint64_t work = std::max(work_of(requests), requests.size());
  // The client sent this before it heard that the host takes no records, and will deal with it when it does.
  if (context_.host() == nullptr || header.incarnation != self) return;
  if (source->waiting_bytes_ > 2 * kMaxUnansweredBytes) throw Malformed("it sends more than a client may");
  rivals_.note(source->client_, 0, now());  // The log will show its work, but names no caller of synchronize.
  if (source->waiting_.empty()) {
    waiting_.push_back(source);
    const protocol::Time time = now();
    source->flood_.note_first(time, source->has_late_answers(time));
  }
  // A wait for room has to end before the client's timeout, which began with the call.
  const std::chrono::milliseconds waited(source->wait_for_room_ != 0us ? header.waited_ms : 0);
  source->waiting_.push_back({header, std::move(kept), requests, work, 0, now() - waited});
  source->waiting_bytes_ += requests.size();
}

void Submissions::note_shed(Source& source, std::uint64_t count) {
  context_.refused += count;
  source.flood_.note_refusal(now());
}

void Submissions::poll() {
  if (waiting_.empty()) return;
  auto* host = context_.host();
  const auto time = now();
  if (host != nullptr) admit_least_first(*host, time);
  drop_served();
  // If a change of root takes long, the host itself refuses.
  if (host != nullptr && !waiting_.empty() && !host->status().rooted) unrooted_at_ = time;
  for (const auto& source : waiting_) refuse_overdue(source, host, time);
  drop_served();
}

// A client that has reconnected sends its requests again, and this copy must not overtake that one.
void Submissions::drop_served() {
  std::erase_if(waiting_, [](const auto& source) {
    return source->waiting_.empty() || !source->connection_->is_open();
  });
}

void Submissions::admit_least_first(protocol::Host& host, protocol::Time now) {
  struct Place {
    std::uint64_t demand, last_turn;
    std::size_t index;
    auto operator<=>(const Place&) const = default;
  };
  std::priority_queue<Place, std::vector<Place>, std::greater<>> line;
  const auto line_up = [&](std::size_t index) {
    line.push({waiting_[index]->demand(), waiting_[index]->last_turn_, index});
  };
  for (std::size_t index = 0; index < waiting_.size(); ++index) line_up(index);
  while (!line.empty()) {
    const Place first = line.top();
    line.pop();
    const bool has_room = host.has_room(now);
    if (has_room) past_credit_ = 0;
    if (!has_room && (first.demand >= kQuantumWork || past_credit_ >= kMostPastCredit)) return;
    const std::shared_ptr<Source>& source = waiting_[first.index];
    if (!source->connection_->is_open() || outruns_answers(*source, now) ||
        (source->next_is_large() && host.sends_large_run(now)))
      continue;
    const std::size_t taken = take_turn(source, host, now);
    if (!has_room) past_credit_ += taken;
    if (!source->waiting_.empty() && !source->is_held()) line_up(first.index);
  }
}

std::uint64_t Submissions::Source::demand() const {
  std::uint64_t next = 0;
  for (auto bundle = waiting_.begin(); bundle != waiting_.end() && next < kQuantumWork; ++bundle)
    next += bundle->work;
  return window_.unanswered() + std::min<std::uint64_t>(next, kQuantumWork);
}

bool Submissions::Source::has_late_answers(protocol::Time now) const {
  return now - window_.oldest().value_or(now) > kLateAnswer;
}

// A stuck replica sets no pace, so the host may take a flood's whole backlog though the flood goes on.
bool Submissions::outruns_answers(const Source& source, protocol::Time now) const {
  if (!source.has_late_answers(now)) return false;
  const bool replica_is_late =
      !unapplied_.empty() && now - unapplied_.begin()->second.accepted_at > kLateAnswer;
  return source.flood_.goes_on() ||
         (replica_is_late && source.flood_.went_on_around(source.window_.oldest().value_or(now)));
}

// Returns the work of the records that have left the queue.
std::size_t Submissions::take_turn(const std::shared_ptr<Source>& source, protocol::Host& host,
                                   protocol::Time now) {
  queue_time_.note(now - source->waiting_.front().since, now);
  source->last_turn_ = ++turns_;
  source->held_by_.reset();
  source->window_is_full_ = false;
  source->window_.yield_to(rivals_, source->client_, waiting_.size(), now);
  // Expedited calls cut a client's stream into small bundles, so a quantum must not end with one.
  std::size_t taken = 0;
  do {
    taken += admit_from_first(source, kQuantumWork - taken, host, now);
  } while (!source->waiting_.empty() && !source->is_held() && taken < kQuantumWork &&
           !source->next_is_large() && host.has_room(now));
  if (source->waiting_.empty()) source->flood_.note_drained();
  return taken;
}

std::size_t Submissions::admit_from_first(const std::shared_ptr<Source>& source, std::size_t share,
                                          protocol::Host& host, protocol::Time now) {
  auto& bundle = source->waiting_.front();
  auto rest = std::string_view(bundle.bytes).substr(bundle.taken);
  std::size_t taken = 0;
  std::uint64_t room = source->window_.room(now);
  Receipts refusals;
  do {
    auto after = rest;
    const Request request = Request::take_from(after);
    const std::uint64_t work = work_of(request);
    if (room == 0) room = source->window_.room(now);  // Refused records have used none.
    // A resent request may be in the log already.
    if (room == 0 && work > 0 && !bundle.header.resent && awaits_answers(host)) {
      source->window_.note_held(now);
      source->window_is_full_ = true;
      break;
    }
    const auto [outcome, passing] = admit(source, bundle, request, host, now);
    // Only the host can tell that a resent request is not in the log, so it is here that its wait ends.
    if ((passing && now - bundle.since < source->wait_for_room_) ||
        (outcome == Outcome::kStoreFull && awaits_trim(*source, *host.ledger(), now))) {
      source->held_by_ = outcome;
      break;
    }
    room -= std::min(room, work);
    taken += work;
    rest = after;
    add_outcome(*source, bundle, outcome, refusals);
  } while (!rest.empty() && taken < share && host.has_room(now));
  refuse(*source, refusals);
  bundle.taken = bundle.bytes.size() - rest.size();
  bundle.work -= std::min<std::uint64_t>(bundle.work, taken);
  if (rest.empty()) {
    source->waiting_bytes_ -= bundle.bytes.size();
    source->waiting_.pop_front();
  }
  return taken;
}

// An overdue backlog is refused whole, with any record in it that the log has room for.
bool Submissions::awaits_trim(const Source& source, const protocol::Ledger& ledger, protocol::Time now) {
  const std::uint64_t trimmed = ledger.trimmed().batches;
  if (!full_log_ || full_log_->trimmed != trimmed) full_log_ = FullLog{trimmed, now};
  return now - full_log_->since < kTrimWait && now - source.waiting_.front().since < kOldestAwaitingTrim &&
         !is_overdue(source, now);
}

// Moves the bundle past one request. The caller sends the last stretch of `refusals`.
void Submissions::add_outcome(Source& source, Source::Bundle& bundle, Outcome outcome, Receipts& refusals,
                              bool overload) {
  if (outcome != refusals.first.outcome)
    refuse(source, std::exchange(refusals, {bundle.header.first, 0, {outcome}}));
  refusals.overload = refusals.overload || overload;
  ++refusals.count;
  ++bundle.header.first;
}

Submissions::Taking Submissions::admit(const std::shared_ptr<Source>& source, const Source::Bundle& bundle,
                                       const Request& request, protocol::Host& host, protocol::Time now) {
  const RequestsHeader& header = bundle.header;
  const Submission& submission = request.submission;
  protocol::Admission admission;
  if (request.kind != Request::Kind::kSubmit) {
    admission = host.synchronize(request.kind == Request::Kind::kExpedite, now);
  } else {
    const protocol::Record record{.update = submission.update,
                                  .retired_bytes = submission.retired_bytes,
                                  .handler_kind = static_cast<std::uint32_t>(submission.handler),
                                  .handler_payload = submission.payload,
                                  .client = source->client_,
                                  .client_sequence = header.first,
                                  .resent = header.resent,
                                  .sent_after = {static_cast<std::uint64_t>(header.sent_after)},
                                  .steps = submission.steps,
                                  .emergency = submission.emergency,
                                  .past_credit = true};  // poll() has looked for room.
    if (!someone_runs(submission.handler, host) && !host.recall(record)) return {Outcome::kNoHandler};
    // A change that was made for a larger heap may carry more room than there is.
    const protocol::Time made_at =
        bundle.since - std::chrono::milliseconds(source->wait_for_room_ != 0us ? 0 : header.waited_ms);
    if (made_at < context_.heap_lowered_at && submission.retired_bytes != 0 && !host.recall(record))
      return {Outcome::kBusy};
    admission = host.submit(record, now);
  }
  if (admission.refusal != Refusal::kNone)
    return {outcome_of(admission.refusal), may_pass(admission.refusal, request, header)};
  const bool has_update = !submission.update.empty();
  if (admission.position == protocol::Position{}) {
    source->window_.note_taken(header.first, work_of(request), bundle.since, now);
    await_log(source, bundle, has_update, admission.sequence, now);
  } else {
    unapplied_.emplace(admission.position, RequestRange{source, header.first, 1, has_update, now, now});
  }
  return {};
}

bool Submissions::someone_runs(HandlerKind kind, const protocol::Host& host) const {
  if (kind == HandlerKind{} || context_.options.handlers.contains(kind)) return true;
  return std::ranges::any_of(host.ledger()->members(), [kind](const protocol::Member& member) {
    return std::ranges::count(member.identity.handler_kinds, static_cast<std::uint32_t>(kind)) > 0;
  });
}

void Submissions::await_log(const std::shared_ptr<Source>& source, const Source::Bundle& bundle,
                            bool has_update, protocol::Sequence sequence, protocol::Time now) {
  const std::uint64_t request = bundle.header.first;
  const protocol::Time since = bundle.since;
  if (!unaccepted_.empty()) {
    auto& [first, range] = *unaccepted_.rbegin();
    const bool same_source = !range.source.owner_before(source) && !source.owner_before(range.source);
    if (same_source && range.has_updates == has_update && range.since == since &&
        range.request + range.count == request && first.value + range.count == sequence.value) {
      ++range.count;
      return;
    }
  }
  unaccepted_.emplace_hint(unaccepted_.end(), sequence,
                           RequestRange{source, request, 1, has_update, since, now});
}

protocol::Duration Submissions::longest_wait(const Source& source, protocol::Time now) const {
  if (source.wait_for_room_ != 0us) return source.wait_for_room_;
  if (source.flood_.goes_on()) return protocol::QueueDeadline::kLeastWait;
  if (now - unrooted_at_ < kDrainTime) return protocol::Duration::max();
  if (!unapplied_.empty()) return deadline_.longest_wait(unapplied_.begin()->second.taken_at, now);
  return deadline_.longest_wait(unaccepted_.empty() ? now : unaccepted_.begin()->second.taken_at, now);
}

bool Submissions::is_overdue(const Source& source, protocol::Time now) const {
  return now - source.waiting_.front().since >= longest_wait(source, now);
}

void Submissions::refuse_overdue(const std::shared_ptr<Source>& source, protocol::Host* host,
                                 protocol::Time now) {
  if (!is_overdue(*source, now)) return;
  const protocol::Duration longest = longest_wait(*source, now);
  // A synchronize must not overtake a resent record, nor be taken from a client that will send it again.
  if (!source->connection_->is_open()) host = nullptr;
  bool refused_records = false;
  for (auto bundle = source->waiting_.begin();
       bundle != source->waiting_.end() && now - bundle->since >= longest;) {
    if (bundle->header.resent) {
      host = nullptr;
      ++bundle;
    } else {
      refused_records |= refuse_bundle(source, *bundle, host, now);
      bundle = source->waiting_.erase(bundle);
    }
  }
  if (refused_records && source->wait_for_room_ == 0us) source->flood_.note_refusal(now);
}

// Refuses the rest of the bundle. If there is a host, normal calls of synchronize go to it, room or not.
// Returns whether it had any record.
bool Submissions::refuse_bundle(const std::shared_ptr<Source>& source, Source::Bundle& bundle,
                                protocol::Host* host, protocol::Time now) {
  const Outcome refusal = source->held_by_.value_or(Outcome::kBusy);
  bool has_record = false;
  Receipts refusals;
  for (auto rest = std::string_view(bundle.bytes).substr(bundle.taken); !rest.empty();) {
    const Request request = Request::take_from(rest);
    has_record = has_record || request.kind == Request::Kind::kSubmit;
    const bool goes_on = host != nullptr && request.kind == Request::Kind::kSynchronize;
    add_outcome(*source, bundle, goes_on ? admit(source, bundle, request, *host, now).outcome : refusal,
                refusals, request.kind == Request::Kind::kSubmit && source->wait_for_room_ == 0us);
  }
  refuse(*source, refusals);
  source->waiting_bytes_ -= bundle.bytes.size();
  return has_record;
}

void Submissions::refuse(Source& source, const Receipts& refusals) {
  if (refusals.first.outcome == Outcome::kOk) return;
  if (refusals.first.outcome != Outcome::kUnknown) context_.refused += refusals.count;
  source.connection_->send(code(Local::kReceipts), refusals.encode());
}

void Submissions::accepted(protocol::Sequence first, std::uint32_t count, protocol::Position position) {
  const std::uint64_t end = first.value + count;
  while (!unaccepted_.empty() && unaccepted_.begin()->first.value < end) {
    auto node = unaccepted_.extract(unaccepted_.begin());
    RequestRange range = node.mapped();
    range.accepted_at = now();
    range.count = static_cast<std::uint32_t>(std::min<std::uint64_t>(range.count, end - node.key().value));
    const protocol::Position last{position.value + (node.key().value - first.value) + range.count - 1};
    unapplied_.emplace_hint(unapplied_.end(), last, range);
    if (const auto source = range.source.lock())
      source->window_.note_logged(range.request + range.count - 1, range.accepted_at);
    if (range.count == node.mapped().count) continue;
    node.key().value += range.count;
    node.mapped().request += range.count;
    node.mapped().count -= range.count;
    unaccepted_.insert(std::move(node));
  }
}

void Submissions::applied(protocol::Position through) {
  for (; !unapplied_.empty() && unapplied_.begin()->first <= through; unapplied_.erase(unapplied_.begin())) {
    const auto& [last, range] = *unapplied_.begin();
    answer(range, {last.value + 1 - range.count});
    if (!range.has_updates) continue;
    // Behind a long stall, later records share the last entry, and so seem older than they are.
    if (unfreed_.size() < kMaxUnfreed) unfreed_.push_back({.since = range.since});
    unfreed_.back().last = last;
    unfreed_.back().count += range.count;
  }
}

void Submissions::freed(protocol::Position through) {
  for (; !unfreed_.empty() && unfreed_.front().last <= through; unfreed_.pop_front()) {
    const std::chrono::nanoseconds waited = now() - unfreed_.front().since;
    const std::size_t bucket = std::bit_width(static_cast<std::uint64_t>(waited.count()));
    retire_to_free_[std::min(bucket, retire_to_free_.size() - 1)] += unfreed_.front().count;
  }
}

void Submissions::describe(NodeStatus& status) const {
  status.refused = context_.refused;
  status.retire_to_free = retire_to_free_;
  status.times.queue = queue_time_.get(now());
  for (const auto& source : waiting_)
    status.times.queue = std::max(status.times.queue, now() - source->waiting_.front().since);
}

void Submissions::answer(RequestRange range, protocol::Position first) {
  const protocol::Time time = now();
  deadline_.note_answered(range.taken_at, time);
  const auto source = range.source.lock();
  if (!source) return;
  source->window_.note_answered(range.request + range.count - 1, time);
  if (source->window_is_full_) context_.poll_soon();
  while (range.count > 0) {
    Receipts receipts{range.request, range.count, {Outcome::kOk, to_public(first)}};
    if (range.has_updates) {
      const auto stretch = context_.verdicts.find_stretch(first);
      receipts.count = static_cast<std::uint32_t>(std::min<std::uint64_t>(range.count, stretch.count));
      receipts.step = stretch.step;
      receipts.first.verdict = stretch.first.value_or(Verdict{});
      if (!stretch.first) receipts.first.outcome = Outcome::kUnknown;
      if (!receipts.first.verdict.took_effect()) receipts.first.outcome = Outcome::kRejected;
      if (receipts.first.verdict.cause == kUnknownCause) receipts.first.outcome = Outcome::kUnknown;
    }
    source->connection_->send(code(Local::kReceipts), receipts.encode());
    range.request += receipts.count;
    range.count -= receipts.count;
    first.value += receipts.count;
  }
}

std::set<std::shared_ptr<Connection>> Submissions::take_unaccepted() {
  std::set<std::shared_ptr<Connection>> connections;
  for (const auto& [first, range] : std::exchange(unaccepted_, {})) {
    if (const auto source = range.source.lock()) {
      source->window_ = {};
      connections.insert(source->connection_);
    }
  }
  return connections;
}

void Submissions::forget_unaccepted() {
  take_unaccepted();
  for (const auto& source : std::exchange(waiting_, {})) {
    for (const auto& bundle : std::exchange(source->waiting_, {}))
      source->waiting_bytes_ -= bundle.bytes.size();
  }
}

}  // namespace gracetree::cluster
