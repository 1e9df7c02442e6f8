#include "cluster/agent/checkpoints/inventory.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// Copies that are each damaged may still make a whole, so the fetcher gets its try first.
constexpr auto kTimeToMend = 2s;

bool contains(const auto& all, const auto& one) { return std::ranges::find(all, one) != all.end(); }

}  // namespace

Inventory::Inventory(Context& context, ResumeState& resume, MemberFiles& files, Applier& applier)
    : context_(context), files_(files), applier_(applier), known_(resume) {}

void Inventory::tick(bool follows) {
  follows_ = follows;
  if (const protocol::Ledger* ledger = latest_ledger()) most_batches_ = ledger->point().batches;
  note_known();
  const auto coordinators = context_.coordinators();
  for (const MemberId each : coordinators.voters()) states_.try_emplace(each);
  std::erase_if(states_, [&](const auto& each) { return !coordinators.votes(each.first); });
  states_[context_.id()] = state({});
  if (follows) {
    for (const LastLoad& own : applier_.last_loads()) replace_lost_image(own);
  }
  watch_images();
}

void Inventory::note_known() {
  if (!files_.shelf.is_known()) return;
  const protocol::Ledger* ledger = latest_ledger();
  std::vector<Held> all = files_.shelf.held();
  std::erase_if(all, [&](const Held& held) {
    const bool is_logged = ledger != nullptr && contains(ledger->files().checkpoints(), held.checkpoint);
    return !known_.includes(held) && !is_logged && held.checkpoint.point != applier_.holding().point;
  });
  known_.set(all);
}

std::vector<Inventory::Held> Inventory::known() const {
  std::vector<Held> all = files_.shelf.held();
  std::erase_if(all, [this](const Held& held) { return !known_.includes(held); });
  return all;
}

std::optional<protocol::Position> Inventory::newest_unknown() const {
  for (const Held& held : files_.shelf.held()) {
    if (!known_.includes(held)) return held.checkpoint.point.position;
  }
  return std::nullopt;
}

const protocol::Ledger* Inventory::latest_ledger() const {
  const protocol::Ledger* ledger = context_.current_ledger();
  return ledger != nullptr && ledger->point().batches >= most_batches_ ? ledger : nullptr;
}

const protocol::Ledger* Inventory::confirmed_ledger() const {
  const protocol::Ledger* ledger = latest_ledger();
  const auto& head = context_.stored_head;
  return ledger != nullptr && head && ledger->point().batches >= head->batches ? ledger : nullptr;
}

std::set<protocol::Position> Inventory::given_up() const {
  std::set<protocol::Position> loads;
  for (const auto& [part, watch] : watches_) loads.insert(watch.given_up);
  loads.erase(protocol::Position{});
  return loads;
}

bool Inventory::awaits_image(const LastLoad& load) const {
  return !has_image(files_.store, load) && !given_up().contains(load.position);
}

bool Inventory::awaits_images(const LastLoads& loads) const {
  return std::ranges::any_of(loads, [this](const LastLoad& load) { return awaits_image(load); });
}

bool Inventory::is_complete(const Held& held) const {
  return files_.store.is_flushed(held.checkpoint.file) && !awaits_images(held.last_loads);
}

std::vector<CheckpointFile> Inventory::complete() const {
  std::vector<CheckpointFile> found;
  for (const Held& held : known()) {
    if (is_complete(held)) found.push_back(held.checkpoint);
  }
  return found;
}

std::optional<CheckpointFile> Inventory::newest_complete() const {
  const auto all = complete();
  return all.empty() ? std::nullopt : std::optional(all.front());
}

std::optional<CheckpointFile> Inventory::newest_flushed() const {
  for (const Held& held : known()) {
    if (files_.store.is_flushed(held.checkpoint.file)) return held.checkpoint;
  }
  return std::nullopt;
}

bool Inventory::can_write_complete() const { return !awaits_images(applier_.last_loads()); }

std::vector<LastLoad> Inventory::last_loads() const {
  std::vector<LastLoad> loads;
  std::ranges::copy(applier_.last_loads(), std::back_inserter(loads));
  for (const Held& held : files_.shelf.held()) std::ranges::copy(held.last_loads, std::back_inserter(loads));
  return loads;
}

CheckpointerState Inventory::state(protocol::Position needed) const {
  const Applier::Holding holding = applier_.holding();
  CheckpointerState state{.applied = holding.point.position};
  for (const LastLoad& own : applier_.last_loads()) state.last_loads.set({own.position, {}, own.part});
  // Snapshots of one state may differ between coordinators, and any of them will do.
  for (const LastLoad& load : last_loads()) {
    if (!load.image || !files_.store.may_be_whole(*load.image)) continue;
    state.images.push_back(load.position);
    const LastLoad last = state.last_loads.of(load.part);
    if (load.position == last.position && !last.image) state.last_loads.set(load);
  }
  for (const Held& held : known()) {
    const protocol::LogPoint& point = held.checkpoint.point;
    // While the log is empty there can be no later one.
    if (point.position < needed && (point.batches > 0 || holding.point.batches > 0)) continue;
    if (!files_.store.is_flushed(held.checkpoint.file)) continue;
    const CheckpointOffer offer{held.checkpoint, has_images(files_.store, held.last_loads)};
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

bool Inventory::all_answer(const std::function<bool(const CheckpointerState&)>& holds) const {
  return !states_.empty() && std::ranges::all_of(states_, [&](const auto& each) {
    return each.second && each.second->settled && holds(*each.second);
  });
}

// The replica's own image may be unlike any other, so that no member can send it.
void Inventory::replace_lost_image(const LastLoad& own) {
  if (!own.image || files_.store.may_be_whole(*own.image)) return;
  std::optional<LastLoad> other;
  for (const auto& [coordinator, state] : states_) {
    if (!state) continue;
    const LastLoad theirs = state->last_loads.of(own.part);
    if (theirs.position != own.position || !theirs.image) continue;
    if (theirs.image == own.image) return;
    if (state->news.follows) other = theirs;
  }
  if (other) applier_.replace_image(*other);
}

void Inventory::watch_images() {
  std::map<Part, ImageWatch> named;
  for (const LastLoad& load : last_loads()) named.emplace(load.part, watches_[load.part]);
  watches_ = std::move(named);
  for (auto& [part, watch] : watches_) watch_image(part, watch);
}

void Inventory::watch_image(Part part, ImageWatch& watch) {
  protocol::Position load;
  std::uint64_t arrivals = 0;
  for (const LastLoad& each : last_loads()) {
    if (each.part != part || !each.image || each.position < load) continue;
    load = each.position;
    arrivals += files_.store.arrivals(*each.image);
    files_.fetcher.fetch(*each.image);
  }
  const protocol::Ledger* ledger = confirmed_ledger();
  // A replica that has yet to apply the switch makes the image as it does.
  const auto has_none = [&](const CheckpointerState& state) {
    return !contains(state.images, load) && (state.applied >= load || ledger->trimmed().position >= load);
  };
  const auto has_one = [&](const auto& each) { return each.second && contains(each.second->images, load); };
  if (std::ranges::any_of(states_, has_one)) watch.given_up = {};
  const bool is_lost = ledger != nullptr && load != protocol::Position{} && all_answer(has_none);
  if (std::exchange(watch.arrivals, arrivals) != arrivals || !is_lost) watch.hoped_at = Clock::now();
  if (Clock::now() - watch.hoped_at < kTimeToMend || std::exchange(watch.given_up, load) == load) return;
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
  const auto is_uncovered = [&](const LastLoad& load) {
    return base.position < load.position && awaits_image(load);
  };
  if (base.batches < trimmed || std::ranges::any_of(applier_.last_loads(), is_uncovered))
    return "it has yet to copy the state from before the last load";
  for (const auto& [position, file] : ledger->files().switches()) {
    // A member that is behind may need even a file that the checkpoint covers.
    const auto lacks_it = [at = position](const CheckpointerState& state) {
      return contains(state.lacking, at);
    };
    if (!files_.store.is_flushed(file) && (position > base.position || !all_answer(lacks_it)))
      return fmt::format("it has no sound copy yet of the file that was loaded at position {}",
                         position.value);
  }
  return {};
}

}  // namespace gracetree::cluster
