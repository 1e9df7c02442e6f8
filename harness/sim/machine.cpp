#include "harness/sim/machine.hpp"

#include "harness/sim/store.hpp"

namespace gracetree::sim {
namespace {

/// How long a host's own tracker takes to notice a stalled reader.
constexpr Duration kStallDetection = 1s;
constexpr Duration kTick = 50ms;

Duration scaled(std::chrono::nanoseconds cost, double factor) {
  return std::chrono::round<Duration>(cost * factor);
}

}  // namespace

Machine::Machine(World& world, Address address)
    : world_(world),
      address_(address),
      name_(is_coordinator() ? "coordinator" + std::to_string(address)
                             : "host" + std::to_string(address - world.setup.config.coordinators.founders())),
      clock_offset_(world.events.between(0s, 1000h)),
      loads_(world, address),
      writer_(world) {
  if (world.setup.speed_spread > 1)
    slowness = 1 + (world.setup.speed_spread - 1) * static_cast<double>(world.events.below(1000)) / 1000;
}

void Machine::new_incarnation() {
  incarnation_ = is_coordinator() ? Incarnation{} : Incarnation{world_.events.draw() | 1};
  old_disk_.incarnations = disk_.incarnations;
  disk_.incarnations.insert(incarnation_);
  session_ = {};
  leaving_ = false;
}

void Machine::boot(Disk disk) {
  if (disk != Disk::kKept) {
    const std::set<Incarnation> before = disk_.incarnations;
    disk_ = disk == Disk::kOld ? old_disk_ : DiskContent{};
    loads_.lose_disk();
    for (const Incarnation earlier : before) {
      if (!is_coordinator() && !disk_.incarnations.contains(earlier)) world_.fence(earlier);
    }
  }
  world_.trace(name_, "boots, disk " + std::to_string(static_cast<int>(disk)));
  powered_ = true;
  replica_ = disk_.checkpoint;
  released_ = {};
  new_incarnation();
  writer_.reset();
  start_agent();
}

void Machine::boot_stranger() {
  disk_ = {};
  boot(Disk::kKept);
}

void Machine::boot_under_writer(Duration unproven_for) {
  world_.trace(name_, "starts a new incarnation under its writer");
  provable_at_ = world_.now() + unproven_for;
  powered_ = true;
  replica_ = disk_.checkpoint;
  released_ = {};
  new_incarnation();
  writer_.incarnation_ended();
  start_agent();
}

void Machine::crash() {
  powered_ = false;
  kill_agent();
  reading_ = stalled_ = false;
  held_.clear();
  held_bytes_ = 0;
  world_.oracle.readers_gone(incarnation_);
}

void Machine::kill_agent() {
  world_.trace(name_, powered_ ? "loses its agent" : "loses power");
  ++life_;
  host_.reset();
  coordinator_.reset();
  paused_ = false;
  deferred_.clear();
  poll_at_.reset();
  state_ = HostState::kCatchingUp;
  unheard_withdrawals_ = 0;
  writer_.agent_died();
  loads_.agent_died();
  applying_.clear();
  world_.oracle.owner_died(incarnation_);
  if (powered_) world_.close_connections(address_);
  if (is_coordinator()) world_.store().reconsider();
}

void Machine::stop_agent() {
  constexpr Duration kExitTime = 100ms;
  if (running()) host_->hand_over(clock());
  pause();
  world_.events.after(kExitTime, [this, life = life_] {
    if (life == life_) kill_agent();
  });
}

void Machine::restart_cleanly(Duration away) {
  later(0us, [this, away] {
    world_.trace(name_, "is told to stop");
    coordinator_->retire(clock());
    stop_once_retired(away, world_.now() + 2 * world_.setup.config.link_timeout);
  });
}

void Machine::stop_once_retired(Duration away, Time deadline) {
  later(1ms, [this, away, deadline] {
    if (!coordinator_->has_retired()) {
      expect(world_.now() < deadline, "stuck: a coordinator never retired");
      return stop_once_retired(away, deadline);
    }
    kill_agent();
    world_.events.after(away, [this] { start_agent(); });
  });
}

void Machine::hand_over(std::optional<Address> successor) {
  later(0us, [this, successor] { coordinator_->hand_over(cluster_status().epoch, successor, clock()); });
}

void Machine::start_agent() {
  world_.trace(name_, "starts its agent");
  const Setup& setup = world_.setup;
  session_ = session_.next();
  delivered_ = replica_.point;
  passed_ = healthy_ = punctual_ = in_force_ = {};
  const Identity identity{.name = name_,
                          .address = address_,
                          .incarnation = incarnation_,
                          .session = session_,
                          .handler_kinds = {1},
                          .near_root = is_relay() || (writes() && setup.writers_near_root),
                          .port = 7410,
                          .site = setup.sites == 0 ? "" : "site" + std::to_string(world_.site_of(address_)),
                          .heap_bytes = heap_bytes};
  HostStart start{identity, replica_.point, replica_.half_restored, reading_};
  open_cache(start);
  host_ = Host::create(setup.config, start, *this, clock());
  if (is_coordinator()) {
    checkpointer_.emplace(Checkpointer{{setup.config, address_}});
    coordinator_ = Coordinator::create(setup.config, address_, world_.events.draw(), *this, clock());
    world_.events.after(0us, [this] { world_.store().reconsider(); });
  }
  if (leaving_) host_->leave();
  publish_notices();
  later(kTick, [this] { tick(); });
  if (writes()) later(world_.events.between(0us, setup.writer_period), [this] { write_periodically(); });
  schedule_poll(world_.now());
}

void Machine::pause() {
  world_.trace(name_, "pauses");
  paused_ = true;
  if (is_coordinator()) world_.store().reconsider();
}

void Machine::resume() {
  world_.trace(name_, "resumes");
  paused_ = false;
  // A process that wakes may look at its clock before or after its sockets.
  if (host_ && world_.events.chance(0.5)) poll();
  for (std::function<void()>& action : std::exchange(deferred_, {})) perform(life_, std::move(action));
  schedule_poll(world_.now());
  if (is_coordinator()) world_.store().reconsider();
}

void Machine::stall_reader(bool stalled) {
  world_.trace(name_, stalled ? "has a stalled reader" : "has no stalled reader");
  stalled_ = stalled;
  stalled_at_ = world_.now();
  if (stalled) ++stalls_;
  later(stalled ? kStallDetection : 0s, [this] {
    publish_notices();
    start_grace_period();
  });
}

void Machine::publish_notices() {
  std::vector<Notice> notices;
  if (stalled_ && world_.now() >= stalled_at_ + kStallDetection) {
    notices.push_back({"stall", name_ + "/reader0", "sleeping", stalls_});
  }
  host_->set_notices(std::move(notices));
}

void Machine::leave() {
  world_.trace(name_, "leaves");
  reading_ = stalled_ = false;
  leaving_ = true;
  world_.oracle.readers_gone(incarnation_);
  later(0us, [this] { host_->leave(); });
}

void Machine::rejoin() {
  kill_agent();
  new_incarnation();
  start_agent();
}

void Machine::fence(Incarnation incarnation) {
  later(0us, [this, incarnation] { coordinator_->fence(incarnation, FencedBy::kOperator); });
}

void Machine::set(const Settings& settings) {
  later(0us, [this, settings] {
    world_.trace(
        name_, "asks to set " + settings.begin()->first + " to " + std::to_string(settings.begin()->second));
    if (const Ledger* known = host_->ledger()) host_->request(Set{known->sets(), settings});
  });
}

void Machine::later(Duration delay, std::function<void()> action) {
  world_.events.after(delay, [this, life = life_, action = std::move(action)]() mutable {
    perform(life, std::move(action));
  });
}

void Machine::perform(std::uint64_t life, std::function<void()> action) {
  if (life != life_ || !host_) return;
  if (paused_) {
    deferred_.push_back(std::move(action));
    return;
  }
  action();
  schedule_poll(world_.now());
}

void Machine::schedule_poll(Time time) {
  time = std::max(time, busy_until_);
  if (poll_at_ && *poll_at_ <= time) return;
  poll_at_ = time;
  world_.events.at(time, [this] {
    if (!poll_at_ || *poll_at_ > world_.now()) return;
    poll_at_.reset();
    if (running()) poll();
  });
}

void Machine::poll() {
  if (takes_records()) writer_.feed(*host_, clock());
  Time next = host_->poll(clock());
  if (coordinator_) next = std::min(next, coordinator_->poll(clock()));
  expect(next > clock(), "a state machine asked to be polled in the past");
  if (writes()) check_healthy();
  if (writes()) check_punctual();
  if (std::exchange(must_resend_, false)) {
    writer_.resend(*host_, clock());
    next = clock();
  }
  schedule_poll(next - clock_offset_);
  if (world_.setup.trace && std::exchange(parent_, host_status().parent) != host_status().parent) {
    world_.trace(name_, parent_ ? "attaches to " + world_.machine(*parent_).name() : "has no parent");
  }
}

void Machine::check_healthy() {
  if (std::exchange(healthy_, host_->healthy_through()) == host_->healthy_through() || !reading_ ||
      host_->ledger() == nullptr)
    return;
  world_.oracle.told_healthy(healthy_, [this](Incarnation other) {
    return other != incarnation_ && ledger().standing(other).behind;
  });
}

void Machine::check_punctual() {
  const Position through = host_->punctual_through();
  if (std::exchange(punctual_, through) == through || through == Position{} || !reading_) return;
  std::set<Incarnation> named;
  for (const Member* member : host_->left_out()) named.insert(member->identity.incarnation);
  world_.oracle.told_healthy(
      through, [&](Incarnation other) { return other != incarnation_ && named.contains(other); });
  // The root may know of members that this host has yet to hear of.
  if (ledger().point() == world_.oracle.head() && ledger().members_changed_at() <= through)
    expect(2 * named.size() < ledger().members().size(), "a healthy position left out most hosts");
}

Position Machine::healthy_wait_ends_at() const {
  return std::max({in_force_, host_->healthy_through(), host_->punctual_through()});
}

std::vector<Address> Machine::left_out() const {
  std::vector<Address> addresses;
  if (host_->punctual_through() <= in_force_) return addresses;
  for (const Member* member : host_->left_out()) addresses.push_back(member->identity.address);
  return addresses;
}

Time Machine::occupy(Duration cost) {
  cost = scaled(cost, slowness);
  busy_for_ += cost;
  return busy_until_ = std::max(busy_until_, world_.now()) + cost;
}

Time Machine::charge(const Frame& frame) {
  ++frames;
  const Setup& setup = world_.setup;
  return occupy(setup.frame_cost + setup.kilobyte_cost * static_cast<std::int64_t>(frame->size()) / 1000);
}

void Machine::send(const Address& to, Frame frame) {
  expect(frame->size() <= kMaxFrameBytes, "a frame is over the limit");
  bytes_sent += frame->size();
  const Time departure = charge(frame);
  if (send_delay == 0us) return world_.transmit(address_, to, std::move(frame), departure);
  world_.events.after(send_delay, [this, to, frame] { world_.transmit(address_, to, frame, world_.now()); });
}

void Machine::receive(Address from, const Frame& frame) {
  if (!host_) return;
  if (is_for_coordinator(*frame)) request_bytes_received += frame->size();
  const Duration wake_delay = is_coordinator() || is_relay() ? 0us : world_.setup.wake_delay;
  if (wake_delay > 0us && busy_until_ < world_.now())
    busy_until_ = world_.now() + world_.events.between(0us, wake_delay);
  later(charge(frame) - world_.now(), [this, from, frame] { take_in(from, frame); });
}

void Machine::take_in(Address from, const Frame& frame) {
  const bool taken = coordinator_ && is_for_coordinator(*frame) ? coordinator_->receive(from, frame, clock())
                                                                : host_->receive(from, frame, clock());
  expect(taken || world_.forge, "a frame was malformed");
}

void Machine::unreachable(Address peer) {
  perform(life_, [this, peer] {
    host_->unreachable(peer, clock());
    if (coordinator_) coordinator_->unreachable(peer, clock());
  });
}

std::shared_ptr<Ledger> Machine::open_ledger(std::string_view bytes) {
  return world_.ledgers ? world_.ledgers->open(bytes) : HostDriver::open_ledger(bytes);
}

void Machine::advance_ledger(std::shared_ptr<Ledger>& ledger, const Batch& batch) {
  if (!world_.ledgers) return HostDriver::advance_ledger(ledger, batch);
  ledger = world_.ledgers->after(*ledger, batch);
}

void Machine::apply(Delivery batch) {
  expect(!replica_.half_restored, "a batch was given to half a checkpoint");
  world_.oracle.delivered(delivered_, batch);
  delivered_ = batch.point();
  in_force_ = std::max(in_force_, batch.freed_through());
  writer_.note_batch(*batch.batch());
  applying_.push_back(std::move(batch));
  if (applying_.size() == 1) start_applying();
}

void Machine::start_applying() {
  const Delivery& batch = applying_.front();
  if (batch.switches_to() && !loads_.can_switch(*batch.switches_to())) {
    const Ledger* ledger = host_->ledger();
    if (ledger == nullptr || ledger->trimmed().batches < batch.point().batches)
      return later(10ms, [this] { start_applying(); });
    // The file is no longer pinned, so only a checkpoint leads on.
    expect(!reading_ || world_.oracle.may_pass_other_hosts(batch.point().position),
           "a file was dropped that a member needs");
    return later(0us, [this] {
      replica_.half_restored = true;
      kill_agent();
      start_agent();
    });
  }
  const Duration work = scaled(world_.setup.record_cost * batch.records(), slowness * apply_slowness);
  later(work + apply_delay + world_.events.between(10us, 100us), [this, work, busy_before = busy_for_] {
    const Duration lost = std::min(work, busy_for_ - busy_before);
    if (lost == 0us) return finish_applying();
    later(lost, [this] { finish_applying(); });
  });
}

void Machine::finish_applying() {
  const Delivery batch = applying_.front();
  applying_.pop_front();
  expect(!reading_ || batch.freed_through() <= clear_through_, "freed early: under this host's own readers");
  expect(batch.freed_through() <= replica_.point.position, "freed early: before it was applied");
  release(batch.freed_through());
  writer_.freed(batch.freed_through());
  if (reading_ && world_.setup.config.private_blocks) {
    auto& [end, bytes] = held_.emplace_back(batch.point().position.previous(), 0);
    batch.for_each_record([&sum = bytes](const LoggedRecord& record) { sum += record.retired_bytes; });
    held_bytes_ += bytes;
    expect(held_bytes_ <= world_.setup.config.retired_limit, "a host's retired bytes went over the cap");
  }
  replica_ = {batch.point(), fold(replica_.digest, batch)};
  host_->applied(replica_.point.position);
  writer_.applied(replica_.point.position);
  extend_cache();
  if (!is_coordinator()) start_grace_period();
  if (!applying_.empty()) start_applying();
}

void Machine::complete(Position through) {
  world_.oracle.announced(through);
  in_force_ = std::max(in_force_, through);
  release(std::min(through, replica_.point.position));
  later(50us, [this, through] { writer_.freed(through); });
}

void Machine::reclaim(Position through) {
  expect(!reading_ || through <= clear_through_, "freed early: under this host's own readers");
  if (!world_.oracle.may_pass_other_hosts(through)) world_.oracle.check_free(through);
  release(std::min(through, replica_.point.position));
}

void Machine::release(Position through) {
  released_ = std::max(released_, through);
  for (; !held_.empty() && held_.front().first <= through; held_.pop_front()) {
    held_bytes_ -= held_.front().second;
  }
}

void Machine::note_clear(Position through) {
  clear_through_ = through;
  world_.oracle.readers_clear(incarnation_, through);
}

void Machine::start_grace_period() {
  later(section + world_.events.between(0us, world_.setup.grace_period),
        [this, position = replica_.point.position] {
          if ((stalled_ && reading_) || position <= passed_) return;
          passed_ = position;
          if (reading_) note_clear(position);
          host_->passed(position);
        });
}

void Machine::state_changed(HostState state) {
  world_.trace(name_, "is in state " + std::to_string(static_cast<int>(state)));
  state_ = state;
  if (state == HostState::kMember) {
    must_resend_ = true;
    if (leaving_ || std::exchange(reading_, true)) return;
    passed_ = replica_.point.position;
    note_clear(passed_);
    later(0us, [this, position = passed_] { host_->passed(position); });
  } else {
    reading_ = false;
    world_.oracle.readers_gone(incarnation_);
  }
}

void Machine::accepted(Sequence first, std::uint32_t count, Position position) {
  // The answer takes a moment to reach the client, and dies with the agent meanwhile.
  later(200us, [this, first, count, position] { writer_.accepted(first, count, position); });
}

void Machine::withdrawn() {
  world_.trace(name_, "has withdrawn its records");
  ++withdrawals;
  ++unheard_withdrawals_;
  // As with accepted(), which must come first.
  later(200us, [this] {
    --unheard_withdrawals_;
    must_resend_ = true;
  });
}

void Machine::run_handler(const HandlerCall& call) {
  expect(call.kind == 1 && call.payload == "payload", "a handler got the wrong payload");
  world_.oracle.handler_started(call.ticket, incarnation_, call.maybe_ran);
  later(world_.events.between(0ms, 20ms), [this, ticket = call.ticket] {
    world_.oracle.handler_ended(ticket);
    host_->handler_done(ticket);
  });
}

void Machine::warn(std::string_view text) {
  world_.trace(name_, text);
  warnings.emplace_back(text);
}

Duration Machine::store_allowance() { return world_.store().allowance; }

StoreState Machine::store_state() { return world_.store().state_of(address_); }

void Machine::summon_store_leader(Summons how) {
  world_.trace(name_, "summons the store's leader, mode " + std::to_string(static_cast<int>(how)));
  world_.store().summon(address_, how, [this, life = life_] {
    perform(life, [this] { coordinator_->summons_ended(clock()); });
  });
}

void Machine::store(StoreRequest request) {
  world_.store().request(address_, std::move(request), [this, life = life_](StoreReply reply) {
    perform(life, [this, reply = std::move(reply)] {
      coordinator_->store_replied(reply, clock());
      // Hosts are powered off on the strength of that confirmation.
      if (const std::optional<Time> deposed_at = world_.store().deposed_at(address_)) {
        const ClusterStatus status = cluster_status();
        expect(!status.is_root || world_.now() - status.confirmed_ago <= *deposed_at,
               "a root was confirmed after it had been replaced");
      }
    });
  });
}

Duration Machine::wall_clock() const { return world_.setup.wall_clock + world_.now().time_since_epoch(); }

void Machine::alert(const Alert& alert) {
  world_.trace(name_, "alerts " + alert.kind + " " + alert.name);
  world_.alerts.push_back({world_.now(), alert});
}

void Machine::tick() {
  loads_.poll(*host_, incarnation_, session_);
  if (checkpointer_) tick_checkpointer();
  later(kTick, [this] { tick(); });
}

void Machine::write_periodically() {
  if (takes_records()) writer_.write(*host_, clock());
  later(world_.setup.writer_period, [this] { write_periodically(); });
}

}  // namespace gracetree::sim
