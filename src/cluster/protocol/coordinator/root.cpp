#include "cluster/protocol/coordinator/root.hpp"

#include "cluster/protocol/coordinator/coverage.hpp"

namespace gracetree::protocol {
namespace {

/// Tickets follow the wall clock from 2026 on, at more positions a second than any log takes.
constexpr Duration kTicketClockStart = std::chrono::seconds(1'767'225'600);
constexpr std::uint64_t kTicketsPerMicrosecond = 4;
/// A clock that is wrong by more than a century is not followed.
constexpr Duration kTicketClockSpan = std::chrono::hours(100 * 365 * 24);
constexpr std::uint64_t kRandomSkip = std::uint64_t{1} << 40;

}  // namespace

Root::Root(const Config& settings, CoordinatorDriver& process, LogStore& claimed, Ledger replayed,
           LogCache cache, bool succeeds, Time now)
    : RootState{settings, process, claimed, std::move(replayed), std::move(cache)},
      watch_(config, ledger, driver, succeeds, now),
      reception_(*this, watch_),
      backfill_(*this, reception_),
      trimmer_(*this),
      load_(*this),
      intake_(config, ledger),
      free_times_(ledger, now),
      history_{(store.head().nonce + store.head().epoch.value * 0x9e3779b97f4a7c15) | 1},
      complete_(ledger.freed_through()),
      contact_at_(now),
      answered_at_(config.coordinators, now) {}

void Root::resign() {
  children.dismiss_if([](const Child&) { return true; });
}

void Root::receive(Address from, Message message, Time now) {
  if (auto* report = std::get_if<Report>(&message)) {
    children.receive(from, std::move(*report), now);
  } else if (auto* requests = std::get_if<Requests>(&message)) {
    take_requests(std::move(*requests), now);
  } else if (const auto* attach = std::get_if<Attach>(&message)) {
    reception_.admit(from, *attach, now);
  } else if (auto* findings = std::get_if<Findings>(&message)) {
    children.receive(from, std::move(*findings), now);
  } else if (const auto* detach = std::get_if<Detach>(&message)) {
    children.receive(from, *detach, now);
  } else if (std::holds_alternative<Lead>(message) && from < config.coordinators) {
    contact_at_ = answered_at_[from] = now;
  }
}

void Root::take_requests(Requests requests, Time now) {
  for (Run& run : requests.runs) intake_.add(std::move(run));
  for (Control& control : requests.controls) {
    if (may_request(control, now)) intake_.add(std::move(control));
  }
}

bool Root::may_request(const Control& control, Time now) const {
  if (const auto* remove = std::get_if<Remove>(&control)) {
    const Member* member = ledger.find(remove->incarnation);
    if (member == nullptr || remove->booted_ms_ago == 0) return remove->why != Departure::kFenced;
    // A reboot proves nothing about a member that was heard after it: the sender is a clone.
    const auto booted_ago =
        std::chrono::milliseconds(std::min(remove->booted_ms_ago, std::uint64_t{1} << 48));
    return remove->why == Departure::kProvenGone && !watch_.may_have_lived_after(*member, now - booted_ago);
  }
  return std::holds_alternative<Join>(control) || std::holds_alternative<Handled>(control) ||
         std::holds_alternative<Stage>(control) || std::holds_alternative<Abort>(control);
}

void Root::receive(const LogStore::News& news, Time now) {
  if (news.written && committing_) note_commit(*std::exchange(committing_, nullptr), now);
  if (news.values) backfill_.receive(*news.values, now);
}

void Root::note_commit(const Batch& batch, Time now) {
  ensure(store.head().point == batch.point, "a batch leaves the root only once it is committed");
  log.append(batch);
  children.stream(now);
  ledger.apply(batch);
  intake_.note_commit();
  free_times_.note_batch(ledger, now);
  waves_.push_back(batch.point.position);
  if (waves_.size() > config.max_waves) waves_.pop_front();
  if (batch.expedited()) expedited_through_ = ledger.last_record();
}

void Root::poll(Turn& turn) {
  reception_.poll(turn.now());
  children.poll(turn, 0, log.head().position);
  poll_claims(turn);
  poll_files(turn.now());
  poll_commit(turn);
  backfill_.poll(turn, batch_at_ == kLongAgo || turn.now() - batch_at_ <= config.link_timeout);
}

void Root::poll_claims(Turn& turn) {
  std::vector<const Claim*> claims;
  for (const Child& child : children.all()) {
    if (child.has_claim()) claims.push_back(&child.report.claim);
  }
  complete_ = complete_through(ledger, std::move(claims), complete_);
  ensure(complete_ <= ledger.point().position, "only what is committed is complete");

  const Claim all = children.claim();
  while (!waves_.empty() && (all.cover.empty() || waves_.front() <= all.passed)) waves_.pop_front();
  watch_.note_cover(all.cover, turn.now());
  if (watch_.any_missing() && turn.every(invited_at_, config.heartbeat / 2)) {
    const Frame invite = to_frame(Invite{store.head().epoch});
    for (const Address address : watch_.to_invite(turn.now())) driver.send(address, invite);
  }
  // A root that hears no standby is more likely the one at fault, unless none replaces it.
  if (connected(turn.now()) || turn.now() - contact_at_ > config.unavailable_after) {
    watch_.name_silent(store.confirmed_at());
  }
  if (children.take_findings_changed()) {
    std::vector<Finding> findings;
    children.append_findings(findings);
    watch_.note_findings(std::move(findings), turn.now());
  }
}

void Root::poll_files(Time now) {
  if (ledger.files().staged()) {
    if (std::optional<Abort> abort = load_.poll(watch_.count_silent(), now)) intake_.add(std::move(*abort));
  }
  if (now - trim_checked_at_ < config.heartbeat / 2 || reception_.log_lost(now)) return;
  trim_checked_at_ = now;
  if (const std::optional<Publish> publish = trimmer_.next_publish()) intake_.add(*publish);
  if (const std::optional<Trim> trim = trimmer_.next_trim(complete_, reception_.awaited_after(now)))
    intake_.add(*trim);
}

bool Root::frees_due() const {
  return complete_ > ledger.freed_through() && ledger.last_record() > ledger.freed_through();
}

Duration Root::batch_gap(Time now) const {
  // A standby's claim needs the head to stay still for a moment.
  if (!connected(now)) return config.heartbeat;
  if (waves_.size() >= config.max_waves) {
    // Waiting makes a full batch no fuller, and would cap the rate of a bulk load.
    const bool pressing = intake_.fills_a_batch() || intake_.urgent();
    return std::max(config.max_batch_delay / (pressing ? 4 : 1), config.batch_interval);
  }
  const bool urgent = intake_.urgent() || (frees_due() && expedited_through_ > ledger.freed_through());
  return urgent ? Duration(0) : config.batch_interval;
}

bool Root::standby_missing(Time now) const {
  for (Address other = 0; other < config.coordinators; ++other) {
    if (other != store.head().owner && now - answered_at_[other] >= 2 * config.heartbeat) return true;
  }
  return false;
}

// No root can tell whether the store was put back to an older copy, whose lost end gave out the same
// positions as tickets. So before its first handler each root skips ahead: to the clock, or else by a random
// distance.
void Root::skip_used_tickets(BatchBody& body) {
  const auto has_handler = [](const Run& run) { return run.load().handlers > 0; };
  if (tickets_fresh_ || std::none_of(body.runs.begin(), body.runs.end(), has_handler)) return;
  tickets_fresh_ = true;
  const Duration age = driver.wall_clock() - kTicketClockStart;
  const bool plausible = age > Duration(0) && age < kTicketClockSpan;
  const std::uint64_t target =
      plausible ? static_cast<std::uint64_t>(age.count()) * kTicketsPerMicrosecond : 0;
  const std::uint64_t end = body.previous.position.value;
  body.skipped = target > end ? target - end : history_.value % kRandomSkip;
}

std::optional<BatchBody> Root::next_batch(Time now) {
  BatchBody body{ledger.point(), store.head().epoch, complete_};
  const bool takes_records = !reception_.log_lost(now);
  const Stage* stage = takes_records ? load_.due() : nullptr;
  if (stage != nullptr) {
    body.switches_to = *stage;
    Run& run = body.runs.emplace_back();
    run.origin = stage->origin;
    run.append({.update = stage->header.bytes});
  } else {
    intake_.take(body, takes_records);
  }
  if (body.runs.empty() && body.controls.empty() && !frees_due()) return std::nullopt;
  if (ledger.history() != history_) body.controls.emplace_back(Begin{history_});
  skip_used_tickets(body);
  return body;
}

void Root::poll_commit(Turn& turn) {
  if (store.writing()) return;
  const Time now = turn.now();
  const bool work = frees_due() || intake_.has_work() || load_.due() != nullptr;
  if (work && turn.due(batch_at_ + batch_gap(now))) {
    if (std::optional<BatchBody> body = next_batch(now)) {
      committing_ = seal_batch(std::move(*body));
      batch_at_ = write_at_ = now;
      store.commit(committing_.get(), ledger, connected(now), now);
      return;
    }
  }
  // A standby that cannot hear this root can still see in the store that it is at work, and leave it be.
  const bool show_life = connected(now) && standby_missing(now);
  if ((show_life || store.can_erase(ledger)) && turn.every(write_at_, config.heartbeat)) {
    store.commit(nullptr, ledger, connected(now), now);
  }
}

}  // namespace gracetree::protocol
