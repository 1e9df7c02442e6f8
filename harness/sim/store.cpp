#include "harness/sim/store.hpp"

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/log/pieces.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "harness/sim/machine.hpp"

namespace gracetree::sim {

namespace {

/// As the agent sets it for etcd, which draws each wait from once to twice this.
constexpr Duration kElectionTimeout = 400ms;
constexpr Duration kMeasuringTime = 800ms;

}  // namespace

void Store::set_stopped(Address member, bool is_stopped) {
  stopped_.erase(member);
  if (is_stopped) stopped_.insert(member);
  reconsider();
}

bool Store::linked(Address a, Address b) const {
  if (stopped_.contains(a) || stopped_.contains(b)) return false;
  return world_.machine(a).running() && world_.machine(b).running() && world_.passes(a, b, true) &&
         world_.passes(b, a, true);
}

bool Store::has_majority(Address member) const {
  const std::uint32_t count = world_.setup.config.coordinators.founders();
  std::uint32_t votes = 0;
  for (Address other = 0; other < count; ++other) votes += linked(member, other) ? 1 : 0;
  return 2 * votes > count;
}

void Store::reconsider() {
  if (!leaderless_ && has_majority(leader_)) return;
  leaderless_ = true;
  const std::uint32_t count = world_.setup.config.coordinators.founders();
  const std::uint64_t first = world_.events.below(count);
  for (Address i = 0; i < count && leaderless_; ++i) {
    leader_ = static_cast<Address>((first + i) % count);
    leaderless_ = !has_majority(leader_);
  }
  elected_at_ = world_.now() + world_.events.between(kElectionTimeout, 2 * kElectionTimeout);
}

void Store::summon(Address member, Summons how, std::function<void()> ended) {
  ++summonses_;
  Events& events = world_.events;
  const Duration step = world_.setup.commit_time + disk_of(member).flush;
  events.after(events.between(step, 2 * step), [this, member, how, step, ended = std::move(ended)] {
    const bool can_begin = how == Summons::kByTransfer
                               ? has_leader() && linked(member, leader_)
                               : how == Summons::kByElection || (election_was_lost_ && !has_leader());
    if (!heeds_summons || !can_begin || !has_majority(member) || (has_leader() && leader_ == member))
      return ended();
    election_was_lost_ = how == Summons::kByElection && world_.events.chance(lost_elections);
    leaderless_ = election_was_lost_;
    if (election_was_lost_) return reconsider();
    elected_at_ = world_.now() + step + (how == Summons::kByTransfer ? disk_of(leader_).flush : 0us);
    leader_ = member;
    world_.events.at(elected_at_, ended);
  });
}

Store::SlowDisk Store::disk_of(Address member) const {
  const auto found = slow_disks_.find(member);
  return found == slow_disks_.end() ? SlowDisk{} : found->second;
}

// The agents measure every disk while any makes requests late, and need most of a second for it.
StoreState Store::state_of(Address member) const {
  const SlowDisk own = disk_of(member);
  const bool has_stopped = stopped_.contains(member);
  StoreState state{.serving = !mute.contains(member) && !has_stopped, .has_stopped = has_stopped};
  state.is_apart = has_leader() && leader_ != member && linked(member, leader_) && own.flush == 0us;
  const bool is_measured = std::ranges::any_of(slow_disks_, [this](const auto& each) {
    return each.second.flush > 0us && world_.now() - each.second.since >= kMeasuringTime;
  });
  const Duration usual = world_.setup.commit_time / 4;
  const bool was_slow_throughout = world_.now() - own.since >= kMeasuringTime;
  if (is_measured) state.flushes = {usual + (was_slow_throughout ? own.flush : 0us), usual + own.flush};
  return state;
}

Duration Store::charge(const StoreRequest& request) {
  const Setup& setup = world_.setup;
  std::int64_t bytes = 0;
  for (const auto& [key, value] : request.puts) bytes += static_cast<std::int64_t>(value->size());
  if (bytes == 0) return 0us;
  const Duration cost = setup.commit_cost + setup.store_kilobyte_cost * bytes / 1000;
  for (Address member = 0; setup.store_shares_core && member < setup.config.coordinators.founders(); ++member)
    world_.machine(member).occupy(member == leader_ ? cost : cost / 2);
  busy_until_ = std::max(busy_until_, world_.now()) + cost;
  return busy_until_ - world_.now();
}

Duration Store::keep_order(Address from, const StoreRequest& write, Duration wait) {
  auto& [head, last] = last_writes_[from];
  if (std::exchange(head, *write.puts.back().second) == write.if_head)
    wait = std::max(wait, last + 1us - world_.now());
  if (overtaking > 0 && world_.events.chance(overtaking)) return wait + world_.events.between(0ms, 10ms);
  last = world_.now() + wait;
  return wait;
}

void Store::request(Address from, StoreRequest request, std::function<void(StoreReply)> answer) {
  Events& events = world_.events;
  const bool is_logged = request.if_head || request.ordered;
  const Duration usual = is_logged ? world_.setup.commit_time : world_.setup.commit_time / 4;
  const bool is_late = events.chance(flakiness);
  const Duration delay = is_late ? events.between(0s, 3s) : events.between(usual / 2, usual);
  const Duration flush = is_logged ? std::max(disk_of(from).flush, disk_of(leader_).flush) : 0us;
  Duration wait = charge(request) + flush + delay;
  if (request.if_head && !is_late) wait = keep_order(from, request, wait);
  events.after(wait, [this, from, usual, request = std::move(request), answer = std::move(answer)] {
    if (mute.contains(from) || stopped_.contains(from))
      return answer({.id = request.id, .error = "not serving"});
    Events& chance = world_.events;
    // A request that is already inside the store takes effect even if its sender has stopped.
    const bool available = !leaderless_ && world_.now() >= elected_at_ &&
                           world_.passes(from, leader_, true) && world_.passes(leader_, from, true);
    StoreReply reply = available ? execute(request) : StoreReply{.id = request.id, .error = "no leader"};
    if (is_stale(from, request)) reply = {.id = request.id, .head = shown_[from]};
    if (!reply.error) shown_[from] = reply.head;
    if (request.deposit) reply = {.id = request.id, .reference = deposit(from, *request.deposit)};
    if (chance.chance(flakiness)) reply = {.id = request.id, .error = "timed out"};
    if (chance.chance(available ? flakiness : 0.5)) return;
    const Duration back = chance.chance(flakiness) ? chance.between(0s, 3s) : usual / 4;
    chance.after(back + world_.store_trip(from, leader_),
                 [answer, reply = std::move(reply)] { answer(reply); });
  });
}

bool Store::is_stale(Address member, const StoreRequest& request) {
  return !request.if_head && !request.ordered && !request.read && shown_.contains(member) && flakiness > 0 &&
         world_.events.chance(10 * flakiness);
}

std::optional<Time> Store::deposed_at(Address coordinator) const {
  const auto found = deposed_at_.find(coordinator);
  return found == deposed_at_.end() ? std::nullopt : std::optional(found->second);
}

Frame Store::deposit(Address from, const Batch& batch) {
  if (!takes_deposits || full || !has_majority(from)) return nullptr;
  const std::string reference = "reference to " + std::to_string(batch.point.hash);
  deposits_[reference] = batch.frame;
  return share(reference);
}

void Store::put(const std::string& key, const Frame& value) {
  Frame& place = content_[key];
  bytes_ += value->size() - (place ? place->size() : 0);
  peak_bytes_ = std::max(peak_bytes_, bytes_);
  place = value;
  if (key == kHeadKey) {
    if (owner_) deposed_at_[*owner_] = world_.now();
    owner_ = decode_stored<Head>(*value).owner;
    deposed_at_.erase(*owner_);
  }
  if (doomed || !key.starts_with("log/") || is_continued(*value)) return;
  const std::string of_batch = key.substr(0, key.find('/', std::string_view("log/").size()));
  const std::vector<Frame> whole = read({of_batch, of_batch + "~"});
  require(whole.size() == 1, "a deposed root's pieces were left in the store");
  const std::shared_ptr<const Batch> batch = open_batch(key == of_batch ? value : whole.front());
  world_.oracle.committed(Delivery(batch));
  if (on_commit) on_commit(*batch);
  for (const Control& control : batch->controls) {
    if (const auto* remove = std::get_if<Remove>(&control)) removed_.insert(remove->incarnation);
    if (const auto* stage = std::get_if<Stage>(&control)) world_.oracle.staged(stage->load);
    if (const auto* set = std::get_if<Set>(&control)) world_.oracle.set(set->sets_before, set->settings);
    if (const auto* trim = std::get_if<Trim>(&control)) world_.oracle.trimmed(trim->through);
  }
}

StoreReply Store::execute(const StoreRequest& request) {
  const auto head = [this] { return content_.contains(kHeadKey) ? *content_[kHeadKey] : std::string(); };
  if (full && request.if_head) return {.id = request.id, .error = "database space exceeded"};
  if (request.if_head && request.if_head != head()) ++failed_writes_;
  if (request.if_head == head()) {
    ++writes_;
    for (const auto& [key, value] : request.puts)
      put(key, deposits_.contains(*value) ? deposits_.at(*value) : value);
    if (request.erase) {
      auto it = content_.lower_bound(request.erase->begin);
      for (; it != content_.end() && it->first < request.erase->end; it = content_.erase(it)) {
        bytes_ -= it->second->size();
      }
    }
  }
  StoreReply reply{.id = request.id, .head = head()};
  if (request.read) reply.values = read(*request.read);
  return reply;
}

std::vector<Frame> Store::read(const KeyRange& range) const {
  std::vector<std::string_view> values;
  for (auto it = content_.lower_bound(range.begin); it != content_.end() && it->first < range.end; ++it)
    values.emplace_back(*it->second);
  return join_pieces(values);
}

void Store::put_back(Content content) {
  content_ = std::move(content);
  shown_.clear();
  owner_.reset();
  deposed_at_.clear();
}

void Store::roll_back(Content content) {
  put_back(std::move(content));
  world_.oracle.store_rolled_back();
}

}  // namespace gracetree::sim
