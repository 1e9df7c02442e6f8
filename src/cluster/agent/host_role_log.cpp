// Passes the log to the replica, and the replica's progress to the protocol and the clients.
#include "cluster/agent/host_role.hpp"

namespace gracetree::cluster {

void HostRole::note_application() {
  if (const auto* ledger = host_ ? host_->ledger() : nullptr)
    context_.log_is_unnamed = !ledger->application();
}

void HostRole::publish() {
  settings_.follow();
  const auto current_at = host_ ? host_->current_at() : std::nullopt;
  if (current_at && current_at->time_since_epoch().count() != resume_.current_at)
    resume_.current_at = current_at->time_since_epoch().count();
  const protocol::Ledger* ledger = current_ledger();
  // Positions after the last record change no replica, and no batch ever frees through its own.
  if (ledger != nullptr && ledger->last_record() <= in_force_)
    quiet_through_ = std::max(quiet_through_, std::min(received_, ledger->point().position));
  gateway_.publish({.membership = membership_.state(),
                    .takes_records = member() != nullptr,
                    .incarnation = Incarnation{membership_.incarnation().value},
                    .history = ledger != nullptr ? ledger->history().value : 0,
                    .progress = progress(),
                    .hosts = ledger != nullptr ? static_cast<std::uint32_t>(ledger->members().size()) : 0,
                    .feature_level = resume_.feature_level,
                    .punctual = punctual()});
}

Progress HostRole::progress() const {
  // A replay of the cache frees without a delivery, and news of frees overtakes the batches that wait.
  // A replica with private blocks may have freed more than is in force.
  const protocol::Ledger* ledger = host_ ? host_->ledger() : nullptr;
  const protocol::Position in_force = std::max({in_force_, quiet_through_, marks_.replayed_in_force});
  protocol::Position healthy = std::max(in_force, host_ ? host_->healthy_through() : protocol::Position{});
  if (member() != nullptr && ledger != nullptr && ledger->last_record() <= healthy)
    healthy = std::max(healthy, std::min(marks_.passed, ledger->point().position));
  return {to_public(std::max({received_, marks_.applied, in_force})), to_public(marks_.applied),
          to_public(in_force), to_public(std::min(marks_.freed, in_force)), to_public(healthy)};
}

Punctual HostRole::punctual() const {
  protocol::Position through = host_ ? host_->punctual_through() : protocol::Position{};
  if (through <= in_force_) return {};
  // As above, the positions after the last record change no replica.
  if (const protocol::Ledger* ledger = host_->ledger();
      member() != nullptr && ledger->last_record() <= through)
    through = std::max(through, std::min(marks_.passed, ledger->point().position));
  Punctual punctual{to_public(through)};
  for (const protocol::Member* each : host_->left_out()) punctual.left_out.push_back(each->identity.name);
  return punctual;
}

void HostRole::note_marks() {
  const auto before = std::exchange(marks_, applier_.marks());
  const auto time = now();
  applying_.leave(marks_.applied, time);
  if (marks_.applied > before.applied && !context_.is_coordinator()) passing_.enter(marks_.applied, time);
  passing_.leave(marks_.passed, time);
  if (host_ && marks_.applied > before.applied) host_->applied(marks_.applied);
  if (host_ && marks_.passed > before.passed) host_->passed(marks_.passed);
  context_.poll_soon();
}

void HostRole::apply(protocol::Delivery batch) {
  received_ = batch.point().position;
  note_application();
  applying_.enter(received_, now());
  in_force_ = std::max(in_force_, batch.freed_through());
  // This comes before the host can pass the batch, so a drop that is in force has reached every queue.
  auto dropped = batch.handled();
  std::erase_if(dropped, [this](protocol::Position ticket) { return !host_->awaits_handler(ticket); });
  if (!dropped.empty()) {
    std::ranges::sort(dropped);
    withdraw_handlers([&](protocol::Position ticket) { return std::ranges::binary_search(dropped, ticket); });
  }
  gateway_.submissions().note_batch(*batch.batch());
  emit(context_.note_delivery, batch.batch());
  emit(context_.keep_delivery, batch.batch());
  applier_.apply(std::move(batch));
}

void HostRole::complete(protocol::Position through) {
  if (through <= in_force_) return;
  in_force_ = through;
  applier_.complete(through);
}

// An earlier session of this agent may have passed that far, and the marks then bring no news.
void HostRole::pass_applied() {
  marks_.passed = {};
  applier_.pass_applied();
}

void HostRole::accepted(protocol::Sequence first, std::uint32_t count, protocol::Position position) {
  gateway_.submissions().accepted(first, count, position);
}

void HostRole::fetch_checkpoint(protocol::Position at_least) {
  restoring_ = true;
  applier_.fetch_checkpoint(at_least, std::bind_front(&HostRole::note_restored, this));
}

void HostRole::replay_cache() {
  restoring_ = true;
  applier_.replay_cache(std::bind_front(&HostRole::note_restored, this));
}

void HostRole::note_restored(std::optional<protocol::LogPoint> point) {
  restoring_ = false;
  marks_.applied = applier_.marks().applied;
  context_.poll_soon();
  if (!host_) return;
  host_->restored(point);
  if (!point) return;
  if (marks_.passed == point->position) host_->passed(marks_.passed);
  // The batches that it skipped may have dropped handlers.
  if (const protocol::Ledger* ledger = host_->ledger())
    withdraw_handlers([ledger](protocol::Position ticket) { return !ledger->handlers().contains(ticket); });
}

}  // namespace gracetree::cluster
