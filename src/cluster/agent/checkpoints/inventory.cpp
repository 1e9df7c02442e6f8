#include "cluster/agent/checkpoints/inventory.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// Copies that are each damaged may still make a whole, so the fetcher gets its try first.
constexpr auto kTimeToMend = 2s;

template <typename T>
bool contains(const std::vector<T>& all, const T& one) {
  return std::ranges::find(all, one) != all.end();
}

}  // namespace

Inventory::Inventory(Context& context, MemberFiles& files, Applier& applier)
    : context_(context), files_(files), applier_(applier), states_(context.config.coordinator_count()) {}

void Inventory::tick(bool follows) {
  follows_ = follows;
  if (const protocol::Ledger* ledger = confirmed_ledger()) most_batches_ = ledger->point().batches;
  states_[context_.self] = state({});
  if (follows) replace_lost_image();
  watch_image();
}

const protocol::Ledger* Inventory::confirmed_ledger() const {
  const protocol::Ledger* ledger = context_.current_ledger();
  const auto& head = context_.stored_head;
  const bool confirmed =
      ledger != nullptr && head && ledger->point().batches >= std::max(head->batches, most_batches_);
  return confirmed ? ledger : nullptr;
}

bool Inventory::has_image(const LastLoad& load) const {
  return !load.image || files_.store.is_flushed(*load.image);
}

bool Inventory::is_complete(const Held& held) const {
  return files_.store.is_flushed(held.checkpoint.file) &&
         (has_image(held.last_load) || held.last_load.position == given_up_);
}

std::vector<CheckpointFile> Inventory::complete() const {
  std::vector<CheckpointFile> found;
  for (const Held& held : files_.shelf.held()) {
    if (is_complete(held)) found.push_back(held.checkpoint);
  }
  return found;
}

std::optional<CheckpointFile> Inventory::newest_complete() const {
  const auto all = complete();
  return all.empty() ? std::nullopt : std::optional(all.front());
}

std::optional<CheckpointFile> Inventory::newest_flushed() const {
  for (const Held& held : files_.shelf.held()) {
    if (files_.store.is_flushed(held.checkpoint.file)) return held.checkpoint;
  }
  return std::nullopt;
}

bool Inventory::can_write_complete() const {
  const LastLoad own = applier_.holding().last_load;
  return has_image(own) || own.position == given_up_;
}

std::vector<LastLoad> Inventory::last_loads() const {
  std::vector<LastLoad> loads{applier_.holding().last_load};
  for (const Held& held : files_.shelf.held()) loads.push_back(held.last_load);
  return loads;
}

KeeperState Inventory::state(protocol::Position needed) const {
  const Applier::Holding holding = applier_.holding();
  KeeperState state{.applied = holding.point.position, .last_load = {holding.last_load.position}};
  // Snapshots of one state may differ between coordinators, and any of them will do.
  for (const auto& [position, image] : last_loads()) {
    if (!image || !files_.store.may_be_whole(*image)) continue;
    state.images.push_back(position);
    if (position == state.last_load.position && !state.last_load.image) state.last_load.image = image;
  }
  for (const Held& held : files_.shelf.held()) {
    const protocol::LogPoint& point = held.checkpoint.point;
    // While the log is empty there can be no later one.
    if (point.position < needed && (point.batches > 0 || holding.point.batches > 0)) continue;
    if (!files_.store.is_flushed(held.checkpoint.file)) continue;
    const CheckpointOffer offer{held.checkpoint, has_image(held.last_load)};
    if (!state.offer || (offer.with_image && !state.offer->with_image)) state.offer = offer;
  }
  const protocol::Ledger* ledger = confirmed_ledger();
  state.settled = ledger != nullptr && files_.shelf.is_known();
  if (ledger == nullptr) return state;
  for (const auto& [position, file] : ledger->files().switches()) {
    if (!files_.store.may_be_whole(file)) state.lacking.push_back(position);
  }
  return state;
}

bool Inventory::all_answer(const std::function<bool(const KeeperState&)>& holds) const {
  return std::ranges::all_of(states_,
                             [&](const auto& each) { return each && each->settled && holds(*each); });
}

// The replica's own image may be unlike any other, so that no member can send it.
void Inventory::replace_lost_image() {
  const LastLoad own = applier_.holding().last_load;
  if (!own.image || files_.store.may_be_whole(*own.image)) return;
  std::optional<LastLoad> other;
  for (const auto& state : states_) {
    if (!state || state->last_load.position != own.position || !state->last_load.image) continue;
    if (state->last_load.image == own.image) return;
    if (state->news.follows) other = state->last_load;
  }
  if (other) applier_.replace_image(*other);
}

void Inventory::watch_image() {
  protocol::Position load;
  std::uint64_t arrivals = 0;
  for (const auto& [position, image] : last_loads()) {
    if (!image || position < load) continue;
    load = position;
    arrivals += files_.store.arrivals(*image);
    files_.fetcher.fetch(*image);
  }
  const protocol::Ledger* ledger = confirmed_ledger();
  // A replica that has yet to apply the switch makes the image as it does.
  const auto has_none = [&](const KeeperState& state) {
    return !contains(state.images, load) && (state.applied >= load || ledger->trimmed().position >= load);
  };
  const auto has_one = [&](const auto& state) { return state && contains(state->images, load); };
  if (std::ranges::any_of(states_, has_one)) given_up_ = {};
  const bool is_lost = ledger != nullptr && load != protocol::Position{} && all_answer(has_none);
  if (std::exchange(arrivals_seen_, arrivals) != arrivals || !is_lost) hoped_at_ = Clock::now();
  if (Clock::now() - hoped_at_ < kTimeToMend || std::exchange(given_up_, load) == load) return;
  const std::string& name = context_.member().name;
  const Report report{"rollback-lost", name, name,
                      fmt::format("no coordinator has the state from before the load at position {}, so that "
                                  "load cannot be rolled back",
                                  load.value)};
  context_.log.warn("{}", report.detail);
  emit(context_.options.events.report, report);
}

std::string Inventory::lack() const {
  const protocol::Ledger* ledger = confirmed_ledger();
  if (ledger == nullptr) return "no root has told it which files the log needs";
  const auto& logged = ledger->files().checkpoints();
  protocol::LogPoint base;
  for (const CheckpointFile& each : complete()) {
    const bool is_of_this_log = follows_ || std::ranges::find(logged, each) != logged.end();
    if (is_of_this_log && each.point.batches > base.batches) base = each.point;
  }
  const std::uint64_t trimmed = ledger->trimmed().batches;
  if (base.batches < trimmed &&
      (!follows_ || newest_flushed().value_or(CheckpointFile{}).point.batches < trimmed))
    return "it has yet to copy or write a checkpoint";
  // A replica that has outlived its disk does not apply the switch again.
  if (base.batches < trimmed ||
      (base.position < applier_.holding().last_load.position && !can_write_complete()))
    return "it has yet to copy the state from before the last load";
  for (const auto& [position, file] : ledger->files().switches()) {
    // A member that is behind may need even a file that the checkpoint covers.
    const auto lacks_it = [at = position](const KeeperState& state) { return contains(state.lacking, at); };
    if (!files_.store.is_flushed(file) && (position > base.position || !all_answer(lacks_it)))
      return fmt::format("it has no sound copy yet of the file that was loaded at position {}",
                         position.value);
  }
  return {};
}

}  // namespace gracetree::cluster
