#include "harness/sim/world.hpp"

#include <iostream>
#include <sstream>

#include "harness/sim/machine.hpp"
#include "harness/sim/store.hpp"

namespace gracetree::sim {
namespace {

constexpr Duration kIdleLinkLife = 10s;

}  // namespace

World::World(const Setup& chosen)
    : setup(chosen),
      events(chosen.seed),
      oracle(chosen.config),
      geography_(chosen.sites, chosen.weather.farthest_site, chosen.weather.coordinators_apart),
      store_(std::make_unique<Store>(*this)) {
  const Address count = setup.config.coordinators.founders() + setup.hosts;
  if (setup.hosts >= SharedLedgers::kFewestHosts) ledgers.emplace();
  for (Address host = setup.config.coordinators.founders(); host < count; ++host)
    setup.config.hosts.push_back(host);
  cut_off_.resize(count);
  last_arrival_.resize(count);
  connected_at_.resize(count);
  for (Address address = 0; address < count; ++address)
    machines_.push_back(std::make_unique<Machine>(*this, address));
  for (const auto& each : machines_) each->boot(Disk::kKept);
}

World::~World() = default;

bool World::run_until(const std::function<bool()>& condition, Duration limit) {
  const Time end = now() + limit;
  while (!condition()) {
    if (now() >= end) return false;
    run_for(10ms);
  }
  return true;
}

Machine* World::root() {
  Machine* best = nullptr;
  Epoch epoch;
  for (const Address address : setup.config.coordinators.all()) {
    Machine& candidate = machine(address);
    if (!candidate.running()) continue;
    const ClusterStatus status = candidate.cluster_status();
    if (status.is_root && status.epoch > epoch) {
      best = &candidate;
      epoch = status.epoch;
    }
  }
  return best;
}

bool World::all_joined() const {
  return std::all_of(machines_.begin() + setup.config.coordinators.founders(), machines_.end(),
                     [](const auto& each) { return each->state() == HostState::kMember; });
}

void World::start() {
  expect(run_until([this] { return all_joined(); }, 60s), "not every host joined within 60 s");
  expect(frees_within(10s), "frees never began");
}

bool World::frees_within(Duration limit) {
  const Position head = oracle.head().position;
  return run_until([&] { return oracle.freed_through() > head && oracle.last_record() > head; }, limit);
}

void World::drain(Duration limit) {
  expect(run_until([this] { return all_joined(); }, limit), "stuck: a host never became a member");
  expect(frees_within(limit), "stuck: frees never flowed again");
  writing = false;
  const auto every_machine = [this](auto condition) {
    return [this, condition] {
      return std::all_of(machines_.begin(), machines_.end(),
                         [&](const auto& each) { return condition(*each); });
    };
  };
  expect(run_until(every_machine([](Machine& each) { return each.writer().idle(); }), limit),
         "stuck: a writer never got its answer");
  expect(run_until(every_machine([](Machine& each) { return !each.loads().loading(); }), limit),
         "stuck: a load never ended");
  expect(run_until([this] { return oracle.freed_through() >= oracle.last_record(); }, limit),
         "stuck: an accepted record was never freed");
  expect(run_until([this] { return oracle.handlers_left() == 0; }, limit), "stuck: a handler never ran");
  expect(run_until(every_machine([this](Machine& each) { return each.replica().point == oracle.head(); }),
                   limit),
         "stuck: a replica never caught up");
  for (const auto& each : machines_) oracle.check_replica(each->replica().point, each->replica().digest);
  writing = true;
}

bool World::passes(Address from, Address to, bool for_store) const {
  const auto link = cut_links_.find(std::minmax(from, to));
  if (link != cut_links_.end() && (link->second || !for_store)) return false;
  if (cut_off_[from] == cut_off_[to]) return true;
  return cut_ == (cut_off_[from] ? Cut::kInbound : Cut::kOutbound);
}

Duration World::distance(Address from, Address to) const {
  const auto place = [this](Address address) {
    return address < setup.config.coordinators.founders() ? geography_.of_coordinator(address)
                                                          : geography_.of_site(site_of(address));
  };
  const bool crosses_sites = setup.weather.farthest_site == 0us && site_of(from) != site_of(to);
  return crosses_sites ? setup.weather.between_sites : Geography::between(place(from), place(to));
}

Duration World::store_trip(Address from, Address leader) const {
  std::vector<Duration> voters;
  for (const Address voter : setup.config.coordinators.all()) {
    if (voter == leader || (machines_[voter]->running() && passes(leader, voter, true)))
      voters.push_back(distance(leader, voter));
  }
  std::ranges::sort(voters);
  return 2 * (distance(from, leader) +
              voters[std::min<std::size_t>(setup.config.coordinators.founders() / 2, voters.size() - 1)]);
}

Time World::connect(Address from, Address to, Time departure, Duration one_way) {
  const auto [link, is_new] = connected_at_[std::min(from, to)].try_emplace(std::max(from, to));
  const auto back = last_arrival_[to].find(from);
  const Time used_at =
      std::max(last_arrival_[from][to], back == last_arrival_[to].end() ? Time{} : back->second);
  if (is_new || departure - used_at > kIdleLinkLife) link->second = departure + 4 * one_way;
  return std::max(departure, link->second);
}

void World::transmit(Address from, Address to, Frame frame, Time departure) {
  constexpr std::size_t kPacketOverhead = 80;
  const Weather& weather = setup.weather;
  if (to >= size() || !passes(from, to) || events.chance(weather.loss) || (drops && drops(frame))) return;
  if (machine(to).refuses_connections() && passes(to, from)) {
    events.after(2 * weather.latency, [this, from, to] { machine(from).unreachable(to); });
    return;
  }
  const Duration way = distance(from, to);
  if (weather.handshakes && from != to) departure = connect(from, to, departure, way + weather.latency);
  departure += way;
  Time& last = last_arrival_[from][to];
  Time arrival = std::max(last, departure + weather.latency + events.between(0us, weather.jitter));
  if (const std::uint64_t rate = machine(to).link_bytes_per_second)
    arrival += Duration((frame->size() + kPacketOverhead) * 1'000'000 / rate);
  if (events.chance(weather.reordering)) {
    arrival += events.between(0us, weather.hold);
  } else {
    last = arrival;
  }
  if (const Frame forged = forge ? forge(frame) : nullptr) {
    events.at(arrival, [this, from, to, forged] { machine(to).receive(from, forged); });
  }
  auto deliver = [this, from, to, frame = std::move(frame)] { machine(to).receive(from, frame); };
  if (events.chance(weather.duplication)) events.at(arrival + events.between(0us, weather.hold), deliver);
  events.at(arrival, std::move(deliver));
}

Duration World::queue_to(Address address) const {
  Duration longest{};
  for (const auto& sent : last_arrival_) {
    if (const auto last = sent.find(address); last != sent.end())
      longest = std::max(longest, last->second - now());
  }
  return longest;
}

void World::close_connections(Address peer) {
  for (const auto& [other, last] : last_arrival_[peer]) {
    if (other == peer || !passes(peer, other) || last + kIdleLinkLife < now()) continue;
    events.at(std::max(last, now()) + setup.weather.latency,
              [this, to = other, peer] { machine(to).unreachable(peer); });
  }
}

void World::partition(const std::vector<Address>& side, Cut cut) {
  cut_ = cut;
  cut_off_.assign(size(), false);
  for (const Address address : side) {
    cut_off_[address] = true;
    trace(machine(address).name(), "is cut off, mode " + std::to_string(static_cast<int>(cut)));
  }
  store_->reconsider();
}

void World::cut_link(Address a, Address b, bool store_too) {
  trace(machine(a).name(), "loses its link to " + machine(b).name());
  if (a != b) cut_links_[std::minmax(a, b)] = store_too;
}

void World::heal() {
  trace("network", "heals");
  cut_links_.clear();
  partition({}, Cut::kBothWays);
}

void World::fence(Incarnation incarnation) {
  if (Machine* leader = root()) leader->fence(incarnation);
  if (!store_->holds_fence(incarnation)) events.after(100ms, [this, incarnation] { fence(incarnation); });
}

void World::trace_state() {
  for (const auto& each : machines_) {
    if (!each->running()) continue;
    const HostStatus status = each->host_status();
    std::ostringstream text;
    text << "state " << static_cast<int>(status.state) << " rooted " << status.rooted << " received "
         << status.received.value << " applied " << status.applied.value << " passed " << status.passed.value
         << " pending " << status.pending_bytes;
    if (each.get() == root()) {
      const ClusterStatus cluster = each->cluster_status();
      text << "; root: freed " << cluster.freed_through.value << " trimmed " << cluster.trimmed_through.value
           << " log " << cluster.log_bytes << '/' << setup.config.log_limit << " retired "
           << cluster.retired_bytes << '/' << setup.config.retired_limit << " handlers "
           << cluster.pending_handlers << " unowned " << cluster.unowned_handlers << " members "
           << cluster.members.size();
    }
    trace(each->name(), text.str());
  }
}

void World::trace(const std::string& who, std::string_view text) const {
  if (!setup.trace) return;
  std::cout << std::chrono::duration<double>(now().time_since_epoch()).count() << ' ' << who << ' ' << text
            << '\n';
}

}  // namespace gracetree::sim
