#include "harness/sim/fleet_day.hpp"

#include "harness/sim/machine.hpp"
#include "harness/sim/measure.hpp"
#include "harness/sim/overload.hpp"

namespace gracetree::sim {
namespace {

constexpr Duration kStep = 2ms;
constexpr Duration kFaultTime = 2500ms;
constexpr Duration kBurstPeriod = 10s;
constexpr unsigned kFailuresForEachOfAGateway = 15;

class Day {
 public:
  explicit Day(World& world) : world_(world), struck_(world.size()), healthy_(world.size(), true) {}

  FleetDay run(Duration span);

 private:
  /// A host that does not write and has had no fault.
  Machine& choose(bool gateway);
  void mend_later(Machine& host, std::function<void()> repair);
  void fail(unsigned number);
  void reboot(unsigned number);
  void plan(Duration span);
  void watch(Duration span);

  World& world_;
  FleetDay day_;
  std::vector<bool> struck_;  ///< These two go by address.
  std::vector<bool> healthy_;
  std::map<Address, Time> mended_at_;  ///< Of those that are not yet level.
  WaitMeter readers_;
  WaitMeter waits_;
  Duration wronged_{};
};

Machine& Day::choose(bool gateway) {
  const Ledger& ledger = world_.host(0).ledger();
  for (;;) {
    Address address =
        world_.host(static_cast<std::uint32_t>(world_.events.below(world_.setup.hosts))).address();
    if (gateway) {
      // The sites near the root carry the most.
      const auto& routes = ledger.seating().routes();
      const std::string site = routes.empty()
                                   ? ledger.members().front().identity.site
                                   : routes[world_.events.below(1 + world_.events.below(routes.size()))].site;
      const Address first = ledger.in_slot(ledger.seating().seats_of(site).front()).identity.address;
      if (!struck_[first] && !world_.machine(first).writes()) address = first;
    }
    if (struck_[address] || world_.machine(address).writes()) continue;
    struck_[address] = true;
    healthy_[address] = false;
    return world_.machine(address);
  }
}

void Day::mend_later(Machine& host, std::function<void()> repair) {
  world_.events.after(kFaultTime, [this, &host, repair = std::move(repair)] {
    repair();
    mended_at_[host.address()] = world_.now();
  });
}

void Day::fail(unsigned number) {
  Machine& host = choose(number % kFailuresForEachOfAGateway == 0);
  switch (number % 4) {
    case 0:
      return host.crash();
    case 1:
      host.pause();
      return mend_later(host, [&host] { host.resume(); });
    case 2:
      host.kill_agent();
      return mend_later(host, [&host] { host.start_agent(); });
    default:
      host.stall_reader(true);
      return mend_later(host, [&host] { host.stall_reader(false); });
  }
}

// Every other one is planned, and stops its agent first.
void Day::reboot(unsigned number) {
  Machine& host = choose(false);
  const bool is_planned = number % 2 == 0;
  if (is_planned) host.stop_agent();
  world_.events.after(is_planned ? 200ms : 0ms, [&host] { host.crash(); });
  mend_later(host, [&host] { host.boot(Disk::kKept); });
}

void Day::plan(Duration span) {
  Events& events = world_.events;
  for (unsigned number = 0; number < day_.failures; ++number)
    events.after(events.between(0s, span), [this, number] { fail(number); });
  for (unsigned number = 0; number < day_.reboots; ++number)
    events.after(events.between(0s, span), [this, number] { reboot(number); });
  for (Duration at = std::min(span, kBurstPeriod) / 2; at < span; at += kBurstPeriod) {
    events.after(at, [this] { world_.setup.records_per_second *= 10; });
    events.after(at + 1s, [this] { world_.setup.records_per_second /= 10; });
  }
}

void Day::watch(Duration span) {
  const auto is_healthy = [this](Address address) { return healthy_[address]; };
  for (const Time end = world_.now() + span; world_.now() < end; world_.run_for(kStep)) {
    Position applied = world_.oracle.head().position;
    for (Address address = world_.host(0).address(); address < world_.size(); ++address) {
      if (healthy_[address]) applied = std::min(applied, world_.machine(address).replica().point.position);
    }
    readers_.reach(applied, world_.now());
    Position ended = world_.oracle.head().position;
    for (std::uint32_t writer = 0; writer < world_.setup.writers; ++writer)
      ended = std::min(ended, world_.host(writer).healthy_wait_ends_at());
    waits_.reach(ended, world_.now());

    const std::vector<Address> left_out = world_.host(0).left_out();
    if (const auto innocent = std::ranges::find_if(left_out, is_healthy); innocent != left_out.end()) {
      world_.trace(world_.machine(*innocent).name(), "is left out, though it has no fault");
      wronged_ += kStep;
    }
    std::erase_if(mended_at_, [&](const auto& each) {
      const Machine& host = world_.machine(each.first);
      day_.slowest_return = std::max(day_.slowest_return, world_.now() - each.second);
      const Ledger& ledger = world_.host(0).ledger();
      const bool is_level = host.state() == HostState::kMember && host.host_status().passed >= applied &&
                            !ledger.standing(host.incarnation()).named() &&
                            std::ranges::count(left_out, each.first) == 0;
      if (is_level) healthy_[each.first] = true;
      return is_level;
    });
  }
}

FleetDay Day::run(Duration span) {
  const std::uint32_t hosts = world_.setup.hosts;
  day_ = {.away = hosts / 100, .failures = (hosts * 75 + 9999) / 10'000, .reboots = hosts * 350 / 10'000};
  expect(day_.away + day_.failures + day_.reboots + world_.setup.writers < hosts, "there are too few hosts");
  const double rate = std::exchange(world_.setup.records_per_second, 4);
  world_.start();
  day_.joined = world_.now().time_since_epoch();
  for (unsigned number = 0; number < day_.away; ++number) choose(false).crash();
  world_.run_for(kSeatingTime);
  world_.setup.records_per_second = rate;
  world_.run_for(2s);

  world_.trace("fleet", "begins its day");
  for (std::uint32_t writer = 0; writer < world_.setup.writers; ++writer)
    world_.host(writer).writer().tally = {};
  world_.on_accepted = [this](Position position, Time due) {
    for (WaitMeter* meter : {&readers_, &waits_}) meter->enter(position, due);
  };
  plan(span);
  watch(span + kFaultTime);
  // The last hosts are still on their way back, and the last changes on theirs.
  world_.writing = false;
  watch(2s);
  for (Duration waited{}; !mended_at_.empty() && waited < 30s; waited += 100ms) watch(100ms);
  world_.on_accepted = nullptr;
  expect(mended_at_.empty(), "stuck: a host did not come back");

  for (std::uint32_t writer = 0; writer < world_.setup.writers; ++writer) {
    day_.accepted += world_.host(writer).writer().tally.accepted;
    day_.refused += world_.host(writer).writer().tally.refused;
  }
  day_.readers = readers_.finish(world_.now());
  day_.healthy = waits_.finish(world_.now());
  day_.wronged = std::chrono::duration<double>(wronged_) / (span + kFaultTime);
  std::set<std::string> struck;
  for (Address address = 0; address < world_.size(); ++address) {
    if (struck_[address]) struck.insert(world_.machine(address).name());
    if (healthy_[address])
      world_.oracle.check_replica(world_.machine(address).replica().point,
                                  world_.machine(address).replica().digest);
  }
  day_.false_alerts = static_cast<std::size_t>(std::ranges::count_if(
      world_.alerts, [&](const TimedAlert& each) { return !struck.contains(each.alert.host); }));
  return day_;
}

}  // namespace

Setup distant_fleet(std::uint32_t hosts) {
  Setup setup = loaded_fleet(hosts);
  setup.sites = 30;
  setup.records_per_second = 5000;
  setup.weather.farthest_site = 125ms;
  setup.weather.coordinators_apart = {10ms, 30ms};
  setup.weather.handshakes = true;
  setup.config.private_blocks = setup.config.reclaims_by_host = true;
  return setup;
}

FleetDay run_fleet_day(World& world, Duration span) { return Day(world).run(span); }

void check(const FleetDay& day) {
  expect(day.readers.p999 < 1s, "late: the healthy hosts' readers waited");
  expect(day.healthy.p999 < 1s, "late: the healthy wait was held up");
  expect(day.refused == 0, "a change was refused");
  expect(day.false_alerts == 0, "a host without a fault was reported");
}

std::ostream& operator<<(std::ostream& out, const FleetDay& day) {
  const auto print = [&out](const char* name, const Waits& waits) {
    out << ' ' << name << "_p50_ms " << waits.p50 / 1ms << ' ' << name << "_p99_ms " << waits.p99 / 1ms << ' '
        << name << "_p999_ms " << waits.p999 / 1ms << ' ' << name << "_worst_ms " << waits.longest / 1ms;
  };
  out << "joined_ms " << day.joined / 1ms << " away " << day.away << " failures " << day.failures
      << " reboots " << day.reboots << " accepted " << day.accepted << " refused " << day.refused;
  print("readers", day.readers);
  print("healthy", day.healthy);
  return out << " wronged " << day.wronged << " false_alerts " << day.false_alerts << " slowest_return_ms "
             << day.slowest_return / 1ms;
}

}  // namespace gracetree::sim
