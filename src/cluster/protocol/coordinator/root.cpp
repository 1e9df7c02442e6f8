#include "cluster/protocol/coordinator/root.hpp"

#include "cluster/protocol/coordinator/coverage.hpp"
#include "cluster/protocol/coordinator/feature_gate.hpp"

namespace gracetree::protocol {
namespace {

/// About what a member, and the link to it, spend on a batch of any size.
constexpr Duration kBatchCostPerMember = std::chrono::microseconds(100);
constexpr Duration kLongestBatchInterval = std::chrono::milliseconds(8);
constexpr Duration kWidestSpread = std::chrono::milliseconds(4);
/// How long news of frees waits for a batch with records, since a batch of its own would be in their way.
constexpr Duration kFreesDelay = std::chrono::milliseconds(9);

}  // namespace

Root::Root(const Config& settings, CoordinatorDriver& process, LogStore& claimed, Ledger replayed,
           LogCache cache, Sightings& sightings, bool succeeds, Time now)
    : RootState{settings, process, claimed, std::move(replayed), std::move(cache)},
      watch_(config, ledger, sightings, driver, succeeds, now),
      lag_(*this, watch_),
      losses_(*this, watch_),
      reach_(*this),
      reception_(*this, watch_, losses_),
      backfill_(*this, reception_),
      trimmer_(*this),
      load_(*this),
      intake_(config, pipeline_.proposed()),
      pacer_(config, succeeds),
      writers_(*this),
      waves_(ledger, now),
      history_{(store.head().nonce + store.head().epoch.value * 0x9e3779b97f4a7c15) | 1},
      complete_(ledger.freed_through()),
      contact_at_(now) {
  follow_coordinators(now);
  config.adopt(ledger.effective_settings());
  for (const Breach& breach : ledger.breaches()) watch_.note_breach(breach);
}

// How many copies a file needs follows from the log, at the batch that changes the voters.
void Root::follow_coordinators(Time now) {
  if (const CoordinatorList& list = ledger.roster().coordinators(); list.version != 0)
    config.coordinators = list.addresses(config.coordinators.founders());
  for (const Address standby : config.coordinators.all()) answered_at_.try_emplace(standby, now);
}

void Root::resign() {
  save_sightings();
  children.dismiss_if([](const Child&) { return true; });
}

void Root::receive(Address from, Message message, Time now) {
  if (auto* report = std::get_if<ProgressAck>(&message)) {
    children.receive(from, std::move(*report), now);
  } else if (auto* requests = std::get_if<Requests>(&message)) {
    take_requests(std::move(*requests), now);
  } else if (const auto* attach = std::get_if<Attach>(&message)) {
    reception_.admit(from, *attach, now);
    const Breach breach{attach->incarnation, attach->name};
    if (attach->cluster_id == config.cluster_id) intake_.add(breach);
  } else if (auto* findings = std::get_if<Findings>(&message)) {
    children.receive(from, std::move(*findings), now);
  } else if (const auto* detach = std::get_if<Detach>(&message)) {
    children.receive(from, *detach, now);
  } else if (const auto* farewell = std::get_if<Farewell>(&message)) {
    stragglers_.receive(*farewell, now);
  } else if (const auto* echo = std::get_if<Echo>(&message)) {
    survey_.receive(from, *echo);
  } else if (auto* answer = std::get_if<Lead>(&message);
             answer != nullptr && config.coordinators.lists(from)) {
    reach_.note_answer(from, std::move(answer->seekers), now);
    contact_ = from;
    contact_at_ = answered_at_[from] = now;
  }
}

void Root::take_requests(Requests requests, Time now) {
  for (Run& run : requests.runs) {
    writers_.note_request(run.origin, requests.direct, now);
    intake_.add(std::move(run), now);
  }
  for (const Probe& probe : requests.probes) {
    const Member* member = pipeline_.proposed().find(probe.origin);
    if (member == nullptr || member->identity.session != probe.session) continue;
    if (requests.direct) writers_.note_request(probe.origin, true, now);
    writers_.answer(probe, intake_.received(*member));
  }
  for (Control& control : requests.controls) take_control(std::move(control), now);
}

void Root::take_control(Control control, Time now) {
  if (auto* remove = std::get_if<Remove>(&control)) return take_removal(std::move(*remove), now);
  if (const auto* stage = std::get_if<Stage>(&control); stage != nullptr && !turns_.ask(*stage, now)) return;
  if (std::holds_alternative<Join>(control) || std::holds_alternative<Handled>(control) ||
      std::holds_alternative<Stage>(control) || std::holds_alternative<Abort>(control) ||
      std::holds_alternative<Resize>(control) || std::holds_alternative<Withdraw>(control) ||
      std::holds_alternative<Set>(control))
    propose(std::move(control));
}

void Root::take_removal(Remove remove, Time now) {
  if (remove.why == Departure::kFenced || remove.powered_off) return;
  if (const Member* member = ledger.find(remove.incarnation);
      member != nullptr && remove.booted_ms_ago != 0) {
    if (remove.why != Departure::kProvenGone) return;
    // A reboot proves nothing about a member that was heard after it: the sender is a clone.
    const Time booted_at =
        now - std::chrono::milliseconds(std::min(remove.booted_ms_ago, std::uint64_t{1} << 48));
    if (watch_.lived_after(*member, booted_at)) return intake_.add(Cloned{remove.incarnation});
    if (!remove.root_boot.empty() && remove.root_boot != driver.own_boot()) return;
    if (watch_.may_have_lived_after(*member, booted_at)) return;
  }
  intake_.add(std::move(remove));
}

void Root::receive(const LogStore::News& news, Time now) {
  while (const std::optional<Pipeline::Proposal> proposal = pipeline_.take_committed())
    note_commit(*proposal, now);
  if (news.values) backfill_.receive(*news.values, now);
}

void Root::note_commit(const Pipeline::Proposal& proposal, Time now) {
  const Batch& batch = *proposal.batch;
  const Duration took = now - proposal.proposed_at;
  log.append(batch);
  children.stream(now);
  ledger.apply(batch);
  ensure(ledger.feature_level() == batch.feature_level,
         "a batch has the feature level of the log through it");
  if (!batch.controls.empty()) config.adopt(ledger.effective_settings());
  if (!batch.controls.empty()) follow_coordinators(now);
  intake_.note_commit();
  slowdown_.note_commit(batch, took, proposal.left_runs, now);
  pacer_.note_batch(batch, took);
  pacer_.make_room_for(slowdown_.bytes(), slowdown_.quickest_commit());
  writers_.make_room_for(slowdown_.work());
  writers_.note_commit(batch, took, now);
  waves_.note_commit(ledger, proposal.queued_at, proposal.proposed_at, now);
}

void Root::poll(PollClock& clock) {
  reception_.poll(clock.now());
  // The proxy can serve such a child by now, unless the cut has healed.
  children.dismiss_if([&](const Child& child) {
    return child.proxy != 0 && clock.now() - child.adopted_at > 5 * config.unavailable_after &&
           child.report.offset + config.window_bytes >= log.head().offset;
  });
  children.note_current(store.confirmed_at(), store.head().point.position);
  children.note_standings(ledger);
  children.note_log_lost(losses_.log_lost());
  children.poll(clock, 0, log.head().position);
  children.beckon(ledger, clock);
  poll_claims(clock);
  if (children.log_lost() != losses_.log_lost()) clock.wake_by(clock.now() + Duration(1));
  poll_standings(clock.now());
  poll_files(clock);
  poll_commit(clock);
  backfill_.poll(clock, batch_at_ == kLongAgo || clock.now() - batch_at_ <= config.link_timeout);
}

void Root::poll_claims(PollClock& clock) {
  std::vector<const Claim*> claims;
  for (const Child& child : children.all()) {
    if (child.has_claim()) claims.push_back(&child.report.claim);
  }
  complete_ = complete_through(ledger, std::move(claims), complete_);
  ensure(complete_ <= ledger.point().position, "only what is committed is complete");

  const Claim all = children.claim();
  const Progress progress = children.progress();
  const bool known = !all.cover.empty() && ledger.slots().contains(all.slowest);
  const Incarnation last = known ? ledger.in_slot(all.slowest).identity.incarnation : Incarnation{};
  if (const std::optional<LogPoint> end = waves_.note_complete(complete_, progress, last, clock.now()))
    writers_.note_complete(*end);
  lag_.measure(all, progress, complete_, clock);
  if (lag_.healthy() > complete_) writers_.note_healthy(lag_.healthy());
  stragglers_.measure(lag_.current(), lag_.healthy(), clock);
  writers_.note_punctual(stragglers_.punctual());
  const Claim& awaited = config.reclaims_by_host ? lag_.claim() : all;
  const Position answered = std::max({awaited.passed, lag_.current(), stragglers_.answered()});
  unanswered_ = awaited.cover.empty() ? 0 : waves_.count_after(answered, config.max_waves);
  pacer_.note_way(progress.way());
  pacer_.note_applied(paced_by(), clock.now());
  const std::optional<Time> oldest = unanswered_ == 0 ? std::nullopt : waves_.first_commit_after(answered);
  unanswered_for_ = clock.now() - oldest.value_or(clock.now());
  poll_members(clock, all.cover);
}

// Nobody waits for a checkpointer, but unless one keeps up there are no checkpoints, and the log fills. Below
// half of the limit a checkpointer may lag only because Backfill is sparing the store.
std::optional<std::uint64_t> Root::paced_by() const {
  Progress members{.applied = lag_.pace()};
  std::optional<std::uint64_t> best;
  for (const Child& child : children.all()) {
    if (is_checkpointer(child) && !child.unverified) best = std::max(best, child.report.progress.applied);
  }
  if (best) members.merge({.applied = std::min(*best + config.log_limit / 2, ledger.point().offset)});
  return members.applied;
}

void Root::poll_members(PollClock& clock, const MemberSet& cover) {
  watch_.note_cover(cover, clock.now());
  losses_.poll();
  if (std::optional<Routes> routes = survey_.poll(cover, clock)) propose(*std::move(routes));
  reach_.poll(cover, losses_.losses().copies, clock.now());
  if (watch_.any_missing() && clock.every(invited_at_, config.heartbeat / 2)) {
    const Frame invite = to_frame(Invite{store.head().epoch});
    for (const Address address : watch_.to_invite(clock.now())) driver.send(address, invite);
  }
  // A root that hears no standby, or fewer hosts than a standby does, is more likely the one at fault, unless
  // none replaces it.
  const bool cut_off = !connected(clock.now()) && clock.now() - contact_at_ <= config.unavailable_after;
  const std::optional<Duration> outdone = reach_.outdone_for(clock.now());
  if (!cut_off && (!outdone || *outdone > 2 * config.unavailable_after))
    watch_.name_silent(store.confirmed_at(), config.coordinators.is_lone() ? clock.now() : contact_at_);
  if (children.take_findings_changed()) {
    Findings all;
    children.append_findings(all);
    watch_.note_findings(std::move(all.findings), all.partial, clock.now());
  }
}

void Root::poll_standings(Time now) {
  if (losses_.log_lost()) return;
  const LagWatch::Pacing pacing{pacer_.window(), intake_.has_runs(now)};
  for (const Standing& standing : lag_.poll(pacing, now)) intake_.add(standing);
}

void Root::poll_files(PollClock& clock) {
  const Time now = clock.now();
  if (const std::optional<Stage>& stage = ledger.files().staged()) {
    if (intake_.is_superseded(stage->origin)) propose(Abort{stage->load, "the loader's host started anew"});
    const auto is_behind = [](const auto& each) { return each.second.behind; };
    const auto behind = static_cast<std::size_t>(std::ranges::count_if(ledger.standings(), is_behind));
    const std::size_t away = config.reclaims_by_host ? behind : watch_.count_silent();
    if (std::optional<Abort> abort = load_.poll(away, clock)) propose(std::move(*abort));
  }
  // The next batch may be a large one, and a trim that missed it would wait for all its pieces.
  const bool is_urgent = ledger.load().log > config.log_limit / 2 &&
                         (pipeline_.empty() || pipeline_.has_room(pacer_.batch_bytes(), clock));
  if ((!is_urgent && now - trim_checked_at_ < config.heartbeat / 2) || losses_.log_lost()) return;
  trim_checked_at_ = now;
  if (const std::optional<Publish> publish = trimmer_.next_publish()) intake_.add(*publish);
  if (const std::optional<Trim> trim = trimmer_.next_trim(complete_, reception_.awaited_after(now)))
    intake_.add(*trim);
}

bool Root::frees_due() const {
  const auto is_news = [this](Position known, Position logged) {
    return known > logged && ledger.last_record() > logged;
  };
  return is_news(complete_, ledger.freed_through()) || is_news(lag_.healthy(), ledger.healthy_through()) ||
         (config.reclaims_by_host && is_news(lag_.current(), ledger.reclaimed_through())) ||
         stragglers_.has_unlogged();
}

// Handlers and the cap go by the log, as do the writers that get no Grant.
bool Root::frees_awaited() const {
  const Load held = ledger.load();
  return writers_.any_indirect() || held.handlers > 0 || held.retired > config.retired_limit / 8;
}

// Every member pays for every batch. So one host gets a batch whenever the store is free, and a fleet at a
// steady pace. Slow waves spread the batches too, or else all `max_waves` would leave in a clump.
Duration Root::batch_interval() const {
  const auto others = static_cast<std::int64_t>(ledger.members().size()) - 1;
  return config.batch_interval.value_or(
      std::max(std::min(kBatchCostPerMember * others, kLongestBatchInterval),
               std::min(unanswered_for_ / config.max_waves, kWidestSpread)));
}

std::uint64_t Root::room() const {
  return losses_.log_lost() || load_.holds_runs() ? 0 : pacer_.room(ledger.point(), pipeline_.bytes());
}

bool Root::batch_due(PollClock& clock) {
  const Time now = clock.now();
  const bool has_runs = intake_.has_runs(now) && room() > 0;
  const bool has_news = has_runs || intake_.has_controls() || load_.due() != nullptr;
  if (!has_news && !frees_due()) return false;
  // A Switch must follow the very record that its loader has confirmed.
  if (!pipeline_.empty() && (!has_news || load_.due() != nullptr)) return false;
  // A standby's claim needs the head to stay still for a moment.
  if (!connected(now)) return clock.due(batch_at_ + config.heartbeat);
  const Duration interval = batch_interval();
  if (!has_news)
    return clock.due(batch_at_ + std::max(interval, frees_awaited() ? Duration(0) : kFreesDelay));
  const bool backed_up = unanswered_ >= config.max_waves &&
                         (config.batch_interval || unanswered_for_ >= (config.max_waves - 1) * kWidestSpread);
  // A flood of expedited requests must not multiply the waves, which would slow every request.
  if (has_runs && intake_.urgent() && now - hurried_at_ >= 3 * interval / 2 && !backed_up) {
    hurried_at_ = now;
    return true;
  }
  // A large batch gains nothing by waiting, and the pacer bounds those.
  const bool prompt = !backed_up || (has_runs && intake_.fills_a_batch());
  return clock.due(records_at_ + std::max(interval, prompt ? Duration(0) : config.max_batch_delay));
}

bool Root::standby_missing(Time now) const {
  for (const Address other : config.coordinators.voters()) {
    if (other != store.head().owner && now - answered_at_.at(other) >= 2 * config.heartbeat) return true;
  }
  return false;
}

bool Root::propose_batch(Time now) {
  const Ledger& proposed = pipeline_.proposed();
  BatchBody body{proposed.point(), store.head().epoch, complete_};
  const Stage* stage = losses_.log_lost() ? nullptr : load_.due();
  Time queued_at = now;
  if (stage != nullptr && !intake_.is_superseded(stage->origin)) {
    body.switches_to = *stage;
    Run& run = body.runs.emplace_back();
    run.origin = stage->origin;
    run.member = ledger.find(stage->origin)->identity.address;
    run.append({.update = stage->header.bytes});
  } else {
    queued_at = intake_.take(body, room(), now).value_or(now);
  }
  if (body.runs.empty() && body.controls.empty() && (!pipeline_.empty() || !frees_due())) return false;
  if (ledger.history() != history_) body.controls.emplace_back(Begin{history_});
  if (ledger.sets() == 0 && !config.first_settings.empty())
    body.controls.emplace(body.controls.begin(), Set{0, config.first_settings});
  if (lag_.healthy() > complete_) body.healthy_through = lag_.healthy();
  body.punctual = stragglers_.take_unlogged();
  const Position reclaimed = config.reclaims_by_host ? lag_.current() : ledger.reclaimed_through();
  if (reclaimed > complete_) body.reclaimed_through = reclaimed;
  body.time_ms = std::chrono::floor<Config::Milliseconds>(std::max(driver.wall_clock(), Duration(0))).count();
  for (Control& control : body.controls) {
    if (auto* staged = std::get_if<Stage>(&control)) staged->time_ms = body.time_ms;
  }
  body.credit =
      writers_.next_credit((intake_.overflowed() || pacer_.fills_the_store()) && !load_.holds_runs(), now);
  if (!body.runs.empty() || !body.controls.empty()) records_at_ = now;
  set_feature_level(body, proposed, config);
  batch_at_ = write_at_ = now;
  pipeline_.propose({encode_batch(std::move(body)), queued_at, now, intake_.overflowed()}, envelope(now),
                    now);
  return true;
}

Pipeline::Envelope Root::envelope(Time now) const {
  return {pacer_.batch_bytes(), losses_.losses(), connected(now)};
}

void Root::poll_commit(PollClock& clock) {
  if (holds_writes_) return;
  const Time now = clock.now();
  if (store.writing()) {
    if (!pipeline_.has_room(pacer_.batch_bytes(), clock)) return;
    pipeline_.look_ahead();
    if (batch_due(clock)) propose_batch(now);
    return;
  }
  const auto write = [&] {
    write_at_ = now;
    pipeline_.write(envelope(now), now);
  };
  if (!pipeline_.empty()) {
    // Its next piece. A standby's claim needs the head to stay still for a moment.
    if (connected(now) || clock.due(write_at_ + config.heartbeat)) write();
    return;
  }
  if (batch_due(clock) && propose_batch(now)) return;
  // A standby that cannot hear this root can still see in the store that it is at work, and leave it be.
  const bool show_life = connected(now) && standby_missing(now);
  const bool unstored = losses_.losses() != store.head().losses;
  if ((show_life || unstored || store.can_erase(ledger)) && clock.every(write_at_, config.heartbeat)) write();
}

}  // namespace gracetree::protocol
