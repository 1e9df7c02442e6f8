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
  choose_watches();
  const std::vector<Part> parts = watched_parts();
  heard(context_.id(), state({}, parts), parts);
  const std::vector<LastLoads> named = lists();
  for (auto& [part, watch] : watches_) {
    if (follows) replace_lost_image(named.front().of(part));
    watch_image(part, watch, named);
  }
}

void Inventory::heard(MemberIndex other, std::optional<CheckpointerState> state,
                      std::vector<Part> asked_about) {
  states_[other] = std::move(state);
  asked_about_[other] = std::move(asked_about);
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

ImageCheck& Inventory::check_of_replica() const {
  own_check_.follow(applier_.last_loads());
  return own_check_;
}

// A new checkpoint names mostly the same images as the replica.
ImageCheck& Inventory::check_of(const Held& held) const {
  ImageCheck& check = held_checks_.try_emplace(held.checkpoint.point.position, own_check_).first->second;
  check.follow(held.last_loads);
  return check;
}

std::vector<LastLoad> Inventory::awaited(ImageCheck& check, std::size_t most) const {
  const std::set<protocol::Position> lost = given_up();
  std::vector<LastLoad> loads = check.lacking(files_.store, lost.size() + most);
  std::erase_if(loads, [&](const LastLoad& load) { return lost.contains(load.position); });
  return loads;
}

bool Inventory::is_complete(const Held& held) const {
  return files_.store.is_flushed(held.checkpoint.file) && awaited(check_of(held)).empty();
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

bool Inventory::can_write_complete() const { return awaited(check_of_replica()).empty(); }

std::vector<LastLoads> Inventory::lists() const {
  std::vector all{applier_.last_loads()};
  for (const Held& held : files_.shelf.held()) all.push_back(held.last_loads);
  return all;
}

CheckpointerState Inventory::state(protocol::Position needed, std::span<const Part> parts) const {
  const Applier::Holding holding = applier_.holding();
  CheckpointerState state{.applied = holding.point.position};
  const std::vector<LastLoads> named = lists();
  std::set<Part> told(parts.begin(), parts.end());
  for (const LastLoads& list : named) {
    if (list.size() > kFewParts) continue;
    for (const LastLoad& load : list) told.insert(load.part);
  }
  std::vector<LastLoad> loads;
  for (const Part part : told) {
    LastLoad& last = loads.emplace_back(LastLoad{named.front().of(part).position, {}, part});
    // Snapshots of one state may differ between coordinators, and any of them will do.
    for (const LastLoads& list : named) {
      const LastLoad load = list.of(part);
      if (!load.image || !files_.store.may_be_whole(*load.image)) continue;
      state.images.push_back(load.position);
      if (load.position == last.position && !last.image) last = load;
    }
  }
  state.last_loads = LastLoads(std::move(loads));
  for (const Held& held : known()) {
    const protocol::LogPoint& point = held.checkpoint.point;
    // While the log is empty there can be no later one.
    if (point.position < needed && (point.batches > 0 || holding.point.batches > 0)) continue;
    if (!files_.store.is_flushed(held.checkpoint.file)) continue;
    const CheckpointOffer offer{held.checkpoint, check_of(held).lacking(files_.store, 1).empty()};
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

std::vector<Part> Inventory::watched_parts() const {
  std::vector<Part> parts;
  for (const auto& [part, watch] : watches_) parts.push_back(part);
  return parts;
}

// Each search has a thread, so only so many go on at a time.
void Inventory::choose_watches() {
  const std::size_t most = kFewParts + given_up().size();
  std::map<Part, ImageWatch> next;
  const auto watch = [&](ImageCheck& check) {
    check.doubt_next_slice();
    for (const LastLoad& load : check.lacking(files_.store, most))
      next.emplace(load.part, watches_[load.part]);
  };
  watch(check_of_replica());
  std::set<protocol::Position> shelved;
  for (const Held& held : files_.shelf.held()) {
    watch(check_of(held));
    shelved.insert(held.checkpoint.point.position);
  }
  std::erase_if(held_checks_, [&](const auto& each) { return !shelved.contains(each.first); });
  watches_ = std::move(next);
}

void Inventory::watch_image(Part part, ImageWatch& watch, std::span<const LastLoads> lists) {
  protocol::Position load;
  std::uint64_t arrivals = 0;
  for (const LastLoads& list : lists) {
    const LastLoad each = list.of(part);
    if (!each.image || each.position < load) continue;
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
  const auto was_asked = [&](const auto& each) {
    return std::ranges::binary_search(asked_about_[each.first], part);
  };
  const bool is_lost = ledger != nullptr && load != protocol::Position{} && all_answer(has_none) &&
                       std::ranges::all_of(states_, was_asked);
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
  const auto is_uncovered = [&](const LastLoad& load) { return base.position < load.position; };
  if (base.batches < trimmed || std::ranges::any_of(awaited(check_of_replica(), kMaxParts), is_uncovered))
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
