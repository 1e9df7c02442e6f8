#include "cluster/agent/submissions.hpp"

#include <algorithm>

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using protocol::Refusal;

/// Long enough for a burst to drain. With the time that the log then takes, an answer comes within a second.
constexpr auto kLongestWait = 300ms;
/// A queue that has stood for this long is no burst, and waiting in it only delays those that are accepted.
constexpr auto kStandingAfter = 1s;
constexpr auto kLongestStandingWait = 100ms;
/// What one client may hand to the host before the next has its turn.
constexpr std::size_t kTurnBytes = 16 << 10;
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
bool may_pass(Outcome outcome, const Request& request, const RequestsHeader& header) {
  return outcome == Outcome::kRetiredLimit || outcome == Outcome::kStoreFull ||
         outcome == Outcome::kNoQuorum ||
         (outcome == Outcome::kBusy && !header.resent && request.kind == Request::Kind::kSubmit);
}

std::uint32_t count_requests(std::string_view bytes) {
  std::uint32_t count = 0;
  for (; !bytes.empty(); ++count) Request::take_from(bytes);
  return count;
}

}  // namespace

void Submissions::receive(const std::shared_ptr<Source>& source, std::string_view frame, Incarnation self) {
  const auto header = RequestsHeader::take_from(frame);
  if (count_requests(frame) == 0) throw Malformed("a frame with no request");
  // The client sent this before it heard that the host takes no records, and will deal with it when it does.
  if (context_.host() == nullptr || header.incarnation != self) return;
  if (source->waiting_bytes_ > 2 * kMaxUnansweredBytes) throw Malformed("it sends more than a client may");
  if (source->waiting_.empty()) {
    turns_.push_back(source);
    source->waiting_since_ = now();
  }
  source->waiting_.push_back({header, std::string(frame), 0, now()});
  source->waiting_bytes_ += frame.size();
}

void Submissions::poll() {
  if (turns_.empty()) return;
  auto* host = context_.host();
  const auto time = now();
  std::deque<std::shared_ptr<Source>> held;
  while (host != nullptr && !turns_.empty() && host->has_room(time)) {
    auto source = std::move(turns_.front());
    turns_.pop_front();
    if (admit_some(source, *host, time)) (source->held_by_ ? held : turns_).push_back(std::move(source));
  }
  turns_.insert(turns_.end(), held.begin(), held.end());
  // A change of root is no overload. If it takes long, the host itself refuses.
  if (host != nullptr && !turns_.empty() && !host->status().rooted) unrooted_at_ = time;
  for (const auto& source : turns_) refuse_overdue(*source, time);
  std::erase_if(turns_, [](const auto& source) { return source->waiting_.empty(); });
}

// Returns whether the client has more.
bool Submissions::admit_some(const std::shared_ptr<Source>& source, protocol::Host& host,
                             protocol::Time now) {
  // A client that has reconnected sends these again, and this copy must not overtake that one.
  if (!source->connection_->is_open()) return false;
  auto& bundle = source->waiting_.front();
  auto rest = std::string_view(bundle.bytes).substr(bundle.taken);
  const std::size_t stop_at = rest.size() - std::min(rest.size(), kTurnBytes);
  Receipts refusals;
  source->held_by_.reset();
  queue_time_.note(now - bundle.since, now);
  do {
    auto after = rest;
    const Request request = Request::take_from(after);
    const Outcome outcome = admit(source, bundle.header, request, host, now);
    if (source->wait_for_room_ != 0us && may_pass(outcome, request, bundle.header)) {
      source->held_by_ = outcome;
      break;
    }
    rest = after;
    if (outcome != refusals.first.outcome)
      refuse(*source, std::exchange(refusals, {bundle.header.first, 0, {outcome}}));
    ++refusals.count;
    ++bundle.header.first;
  } while (rest.size() > stop_at && host.has_room(now));
  refuse(*source, refusals);
  bundle.taken = bundle.bytes.size() - rest.size();
  if (rest.empty()) {
    source->waiting_bytes_ -= bundle.bytes.size();
    source->waiting_.pop_front();
  }
  return !source->waiting_.empty();
}

// Returns kOk if the answer is yet to come.
Outcome Submissions::admit(const std::shared_ptr<Source>& source, const RequestsHeader& header,
                           const Request& request, protocol::Host& host, protocol::Time now) {
  const Submission& submission = request.submission;
  protocol::Admission admission;
  if (request.kind != Request::Kind::kSubmit) {
    admission = host.synchronize(request.kind == Request::Kind::kExpedite, now);
  } else if (!header.resent && !someone_runs(submission.handler, host)) {
    return Outcome::kNoHandler;
  } else {
    admission = host.submit({.update = submission.update,
                             .retired_bytes = submission.retired_bytes,
                             .handler_kind = static_cast<std::uint32_t>(submission.handler),
                             .handler_payload = submission.payload,
                             .client = source->client_,
                             .client_sequence = header.first,
                             .resent = header.resent,
                             .sent_after = {static_cast<std::uint64_t>(header.sent_after)}},
                            now);
  }
  if (admission.refusal != Refusal::kNone) return outcome_of(admission.refusal);
  const bool has_update = !submission.update.empty();
  if (admission.position == protocol::Position{}) {
    await_log(source, header.first, has_update, admission.sequence);
  } else {
    unapplied_.emplace(admission.position, Span{source, header.first, 1, has_update, now});
  }
  return Outcome::kOk;
}

bool Submissions::someone_runs(HandlerKind kind, const protocol::Host& host) const {
  if (kind == HandlerKind{} || context_.options.handlers.contains(kind)) return true;
  return std::ranges::any_of(host.ledger()->members(), [kind](const protocol::Member& member) {
    return std::ranges::count(member.identity.handler_kinds, static_cast<std::uint32_t>(kind)) > 0;
  });
}

void Submissions::await_log(const std::shared_ptr<Source>& source, std::uint64_t request, bool has_update,
                            protocol::Sequence sequence) {
  const protocol::Time since = source->waiting_.front().since;
  if (!unaccepted_.empty()) {
    auto& [first, span] = *unaccepted_.rbegin();
    const bool same_source = !span.source.owner_before(source) && !source.owner_before(span.source);
    if (same_source && span.has_updates == has_update && span.since == since &&
        span.request + span.count == request && first.value + span.count == sequence.value) {
      ++span.count;
      return;
    }
  }
  unaccepted_.emplace_hint(unaccepted_.end(), sequence, Span{source, request, 1, has_update, since});
}

void Submissions::refuse_overdue(Source& source, protocol::Time now) {
  protocol::Duration longest = source.wait_for_room_;
  if (longest == 0us) {
    const bool standing = now - std::max(source.waiting_since_, unrooted_at_) > kStandingAfter;
    longest = standing ? kLongestStandingWait : kLongestWait;
  }
  if (now - source.waiting_.front().since < longest) return;
  if (source.wait_for_room_ == 0us && now - unrooted_at_ < longest) return;
  std::erase_if(source.waiting_, [&](const Source::Bundle& bundle) {
    if (bundle.header.resent || now - bundle.since < longest) return false;
    const auto count = count_requests(std::string_view(bundle.bytes).substr(bundle.taken));
    refuse(source, {bundle.header.first, count, {source.held_by_.value_or(Outcome::kBusy)}});
    source.waiting_bytes_ -= bundle.bytes.size();
    return true;
  });
}

void Submissions::refuse(Source& source, const Receipts& refusals) {
  if (refusals.first.outcome == Outcome::kOk) return;
  if (refusals.first.outcome != Outcome::kUnknown) refused_ += refusals.count;
  source.connection_->send(code(Local::kReceipts), refusals.encode());
}

void Submissions::accepted(protocol::Sequence first, std::uint32_t count, protocol::Position position) {
  const std::uint64_t end = first.value + count;
  while (!unaccepted_.empty() && unaccepted_.begin()->first.value < end) {
    auto node = unaccepted_.extract(unaccepted_.begin());
    Span span = node.mapped();
    span.count = static_cast<std::uint32_t>(std::min<std::uint64_t>(span.count, end - node.key().value));
    const protocol::Position last{position.value + (node.key().value - first.value) + span.count - 1};
    unapplied_.emplace_hint(unapplied_.end(), last, span);
    if (span.count == node.mapped().count) continue;
    node.key().value += span.count;
    node.mapped().request += span.count;
    node.mapped().count -= span.count;
    unaccepted_.insert(std::move(node));
  }
}

void Submissions::applied(protocol::Position through) {
  for (; !unapplied_.empty() && unapplied_.begin()->first <= through; unapplied_.erase(unapplied_.begin())) {
    const auto& [last, span] = *unapplied_.begin();
    answer(span, {last.value + 1 - span.count});
    if (!span.has_updates) continue;
    // Behind a long stall, later records share the last entry, and so seem older than they are.
    if (unfreed_.size() < kMaxUnfreed) unfreed_.push_back({.since = span.since});
    unfreed_.back().last = last;
    unfreed_.back().count += span.count;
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
  status.refused = refused_;
  status.retire_to_free = retire_to_free_;
  status.times.queue = queue_time_.get(now());
  for (const auto& source : turns_)
    status.times.queue = std::max(status.times.queue, now() - source->waiting_.front().since);
}

void Submissions::answer(Span span, protocol::Position first) const {
  const auto source = span.source.lock();
  while (source && span.count > 0) {
    Receipts receipts{span.request, span.count, {Outcome::kOk, to_public(first)}};
    if (span.has_updates) {
      const auto stretch = context_.verdicts.find_stretch(first);
      receipts.count = static_cast<std::uint32_t>(std::min<std::uint64_t>(span.count, stretch.count));
      receipts.step = stretch.step;
      receipts.first.verdict = stretch.first.value_or(Verdict{});
      if (!stretch.first) receipts.first.outcome = Outcome::kUnknown;
      if (!receipts.first.verdict.took_effect()) receipts.first.outcome = Outcome::kRejected;
    }
    source->connection_->send(code(Local::kReceipts), receipts.encode());
    span.request += receipts.count;
    span.count -= receipts.count;
    first.value += receipts.count;
  }
}

void Submissions::forget_unaccepted() {
  unaccepted_.clear();
  for (const auto& source : std::exchange(turns_, {})) {
    for (const auto& bundle : std::exchange(source->waiting_, {}))
      source->waiting_bytes_ -= bundle.bytes.size();
  }
}

}  // namespace gracetree::cluster
