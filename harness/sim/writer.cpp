#include "harness/sim/writer.hpp"

namespace gracetree::sim {

void Writer::reset() {
  client_ = world_.events.draw() | 1;
  last_number_ = 0;
  queue_.clear();
  flood_ = {};
  unanswered_.clear();
  in_log_.clear();
  agent_died();
}

void Writer::agent_died() {
  waiting_.clear();
  window_ = {};
  deadline_ = {};
  applied_ = {};
  unapplied_.clear();
}

void Writer::incarnation_ended() {
  for (auto& [number, request] : unanswered_) request.crossed = true;
}

void Writer::resend(Host& host, Time clock) {
  agent_died();  // A client that resends has a new connection.
  for (auto [number, request] : std::map(unanswered_)) {
    request.resent = true;
    submit(host, request, clock);
  }
}

Oracle::RecordId Writer::id_of(const Request& request) const {
  if (!world_.setup.client_for_each_record) return {client_, request.number};
  return {client_ + request.number * 0x9e3779b97f4a7c15, 1};
}

void Writer::submit(Host& host, const Request& request, Time clock) {
  std::string update = std::to_string(client_ + request.number);
  update.resize(world_.setup.update_bytes, '.');
  const double share = world_.setup.emergency_share;
  const Admission admission = host.submit({.update = update,
                                           .retired_bytes = 256,
                                           .handler_kind = request.has_handler ? 1U : 0U,
                                           .handler_payload = "payload",
                                           .client = id_of(request).first,
                                           .client_sequence = id_of(request).second,
                                           .resent = request.resent,
                                           .sent_after = request.log_then,
                                           .emergency = share > 0 && world_.events.chance(share)},
                                          clock);
  if (admission.refusal != Refusal::kNone) {
    if (admission.refusal == Refusal::kForgotten) {
      expect(request.crossed, "a resent record's fate was forgotten");
      world_.oracle.told_unknown(id_of(request));
    } else {
      world_.oracle.told_refused(id_of(request));
    }
    note_refusal(admission.refusal, request.began);
    unanswered_.erase(request.number);
  } else if (admission.position != Position{}) {
    confirm(request, admission.position);
    freed(freed_);
  } else {
    Request& taken = unanswered_[request.number] = request;
    taken.taken_at = world_.now();
    window_.note_taken(request.number, update.size() + protocol::kWorkPerRecord, request.began, world_.now());
    waiting_.emplace(admission.sequence, taken);
  }
}

void Writer::note_refusal(Refusal refusal, Time began) {
  ++refusals_[refusal];
  ++tally.refused;
  tally.slowest_answer = std::max(tally.slowest_answer, world_.now() - began);
}

Duration Writer::longest_wait() const {
  if (flood_.goes_on()) return protocol::QueueDeadline::kLeastWait;
  const Time now = world_.now();
  if (!unapplied_.empty()) return deadline_.longest_wait(unapplied_.begin()->second.taken_at, now);
  return deadline_.longest_wait(unanswered_.empty() ? now : unanswered_.begin()->second.taken_at, now);
}

void Writer::feed(Host& host, Time clock) {
  if (!queue_.empty()) window_.yield_to(rivals_, client_, 1, world_.now());
  for (; !queue_.empty(); queue_.pop_front()) {
    const Time now = world_.now();
    if (now - queue_.front() > longest_wait()) {
      flood_.note_refusal(now);
      note_refusal(Refusal::kBusy, queue_.front());
    } else if (window_.room(now) == 0) {
      return window_.note_held(now);
    } else if (host.has_room(clock)) {
      if (queue_.size() == 1) flood_.note_drained();
      const bool has_handler = world_.events.chance(world_.setup.handler_share);
      submit(host,
             {Kind::kRecord, queue_.front(), world_.oracle.head().position, ++last_number_, has_handler},
             clock);
    } else {
      return;
    }
  }
}

void Writer::write(Host& host, Time clock) {
  const Setup& setup = world_.setup;
  Events& events = world_.events;
  const Position head = world_.oracle.head().position;
  if (!world_.writing) return feed(host, clock);
  owed_ +=
      setup.records_per_second / setup.writers * std::chrono::duration<double>(setup.writer_period).count();
  if (queue_.empty()) flood_.note_first(events.now());
  for (; owed_ >= 1; --owed_) queue_.push_back(events.now());
  feed(host, clock);
  for (const Kind kind : {Kind::kSynchronize, Kind::kExpedited}) {
    if (!events.chance(setup.synchronize_chance)) continue;
    const Admission admission = host.synchronize(kind == Kind::kExpedited, clock);
    if (admission.refusal == Refusal::kNone)
      waiting_.emplace(admission.sequence, Request{kind, events.now(), head});
  }
}

void Writer::confirm(const Request& request, Position position) {
  if (request.kind == Kind::kRecord) {
    world_.oracle.told_accepted(id_of(request), position);
    unanswered_.erase(request.number);
    if (world_.on_accepted) world_.on_accepted(position, request.began);
    ++tally.accepted;
    tally.slowest_answer = std::max(tally.slowest_answer, world_.now() - request.began);
  }
  in_log_.emplace(position, request);
}

void Writer::accepted(Sequence first, std::uint32_t count, Position position) {
  for (; !waiting_.empty() && waiting_.begin()->first.value < first.value + count;
       waiting_.erase(waiting_.begin())) {
    const auto& [sequence, request] = *waiting_.begin();
    expect(sequence >= first, "a record's acceptance was skipped");
    const Position own{position.value + sequence.value - first.value};
    confirm(request, own);
    if (request.kind != Kind::kRecord) continue;
    window_.note_logged(request.number, world_.now());
    unapplied_.emplace(own, request);
  }
  applied(applied_);
  if (position <= freed_) freed(freed_);
}

void Writer::applied(Position through) {
  applied_ = through;
  for (; !unapplied_.empty() && unapplied_.begin()->first <= through; unapplied_.erase(unapplied_.begin())) {
    const Request& request = unapplied_.begin()->second;
    window_.note_answered(request.number, world_.now());
    deadline_.note_answered(request.taken_at, world_.now());
  }
}

void Writer::freed(Position through) {
  freed_ = std::max(freed_, through);
  world_.oracle.check_free(through);
  for (; !in_log_.empty() && in_log_.begin()->first <= through; in_log_.erase(in_log_.begin())) {
    const auto& [position, request] = *in_log_.begin();
    const Duration took = world_.now() - request.began;
    if (request.kind == Kind::kRecord) {
      world_.retire_to_free.push_back(took);
    } else {
      world_.oracle.told_synchronized(request.log_then, position);
      (request.kind == Kind::kExpedited ? world_.expedited_times : world_.synchronize_times).push_back(took);
    }
  }
}

std::uint64_t Writer::refused(Refusal refusal) const {
  const auto found = refusals_.find(refusal);
  return found == refusals_.end() ? 0 : found->second;
}

}  // namespace gracetree::sim
