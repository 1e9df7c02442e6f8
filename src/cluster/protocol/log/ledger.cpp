#include "cluster/protocol/log/ledger.hpp"

#include <algorithm>
#include <utility>

namespace gracetree::protocol {
namespace {

constexpr std::size_t kRememberedDepartures = 2 * kMaxMembers;
/// This many, or one for each member, are remembered even once the log is trimmed past them.
constexpr std::size_t kFewestDepartures = 256;
constexpr std::size_t kRememberedBreaches = 16;
constexpr std::size_t kRememberedStretches = 256;
/// An entry of retired bytes grows until it is one part in this many of them all. So the entries of a long
/// hold grow geometrically and stay few, and a host that works it off makes room for writers as it goes.
constexpr std::uint64_t kRetiredParts = 64;

bool runs_kind(const Member& member, std::uint32_t kind) {
  const auto& kinds = member.identity.handler_kinds;
  return std::find(kinds.begin(), kinds.end(), kind) != kinds.end();
}

std::uint64_t weight(const PendingHandler& handler) {
  return handler.payload.bytes.size() + kHandlerOverheadBytes;
}

}  // namespace

void Ledger::apply(const Batch& batch) {
  before_ = std::exchange(point_, batch.point).position;
  healthy_through_ = std::max(healthy_through_, batch.healthy_through);
  reclaimed_by_host_ = std::max(reclaimed_by_host_, batch.reclaimed_through);
  release(batch.freed_through);
  std::uint64_t retired = 0;
  batch.for_each_run([&](const Run& run, Position position) {
    add_run(run, position, batch.format() >= 4 ? point_.hash : 0);
    retired += run.load().retired;
  });
  retire(retired);
  if (batch.switches_to) {
    files_.switch_to(*batch.switches_to, last_record_);
    switched_by_ = point_.offset;
  }
  for (const Control& control : batch.controls) {
    if (accepts(control)) std::visit([this](const auto& each) { this->enact(each); }, control);
  }
}

bool Ledger::accepts(const Control& control) const {
  return std::visit([this](const auto& each) { return this->changes(each); }, control);
}

bool Ledger::changes(const Join& join) const {
  const Identity& identity = join.identity;
  if (join.application && !admits(*join.application)) return false;
  if (const Member* member = find(identity.incarnation)) return identity.session > member->identity.session;
  return identity.incarnation != Incarnation{} && members().size() < kMaxMembers &&
         roster_.admits(identity) && join.seen >= departures_forgotten_ && !departure(identity.incarnation);
}

bool Ledger::changes(const Remove& remove) const {
  if (const Member* member = find(remove.incarnation)) return remove.booted_ms_ago == 0 || !member->cloned;
  // An incarnation that is not a member yet is barred too, in case its Join is still on the way.
  return !departure(remove.incarnation);
}

bool Ledger::changes(const Unlist& unlist) const {
  return !roster_.is_removed(unlist.id, unlist.name) && namesakes(unlist.name, {}).empty();
}

bool Ledger::changes(const Cloned& cloned) const {
  const Member* member = find(cloned.incarnation);
  return member != nullptr && !member->cloned;
}

bool Ledger::changes(const Withdraw& withdraw) const {
  const Member* member = find(withdraw.origin);
  return member != nullptr && member->identity.session == withdraw.session &&
         member->accepted == withdraw.accepted;
}

bool Ledger::changes(const Handled& handled) const {
  return std::any_of(handled.tickets.begin(), handled.tickets.end(),
                     [this](Position ticket) { return handlers_.contains(ticket); });
}

bool Ledger::changes(const Trim& trim) const {
  return trim.through.batches > trimmed_.batches && trim.through.offset <= point_.offset;
}

bool Ledger::changes(const Abort& abort) const {
  return files_.staged() && files_.staged()->load == abort.load;
}

bool Ledger::changes(const Stage& stage) const {
  const Member* member = find(stage.origin);
  return !files_.staged() && stage.loads_before == files_.loads_ended() && member != nullptr &&
         member->identity.session == stage.session;
}

bool Ledger::changes(const Publish& publish) const {
  const std::uint64_t batches = publish.checkpoint.point.batches;
  const auto& earlier = files_.checkpoints();
  return batches <= point_.batches &&
         (earlier.empty() ? batches >= trimmed_.batches : batches > earlier.back().point.batches);
}

bool Ledger::changes(const Breach& breach) const {
  const auto same = [&](const Breach& each) { return each.incarnation == breach.incarnation; };
  return departure(breach.incarnation).value_or(Departure::kLeft) != Departure::kLeft &&
         std::none_of(breaches_.begin(), breaches_.end(), same);
}

bool Ledger::includes(History history, Position position) const {
  Position end = point_.position;
  for (auto stretch = stretches_.rbegin(); stretch != stretches_.rend(); end = (stretch++)->after) {
    if (stretch->history == history) return position <= end;
  }
  return history == History{} && position <= end && stretches_.size() < kRememberedStretches;
}

bool Ledger::has_forgotten_root_of(Position position) const {
  return stretches_.size() == kRememberedStretches && position <= stretches_.front().after;
}

void Ledger::release(Position through) {
  freed_through_ = std::max(freed_through_, through);
  for (; !retired_.empty() && retired_.front().through <= reclaimed_through(); retired_.pop_front()) {
    retired_bytes_ -= retired_.front().bytes;
  }
}

void Ledger::forget_departures() {
  const std::size_t fewest = std::max(kFewestDepartures, members().size());
  while (departed_.size() > kRememberedDepartures ||
         (departed_.size() > fewest && departed_.front().at < trimmed_.position)) {
    departures_forgotten_ = departed_.front().at;
    departed_.pop_front();
  }
}

void Ledger::retire(std::uint64_t bytes) {
  if (bytes == 0) return;
  // Adding to an entry puts off its release, which can only overstate what is retired.
  if (retired_.empty() || retired_.back().bytes > retired_bytes_ / kRetiredParts) retired_.emplace_back();
  retired_bytes_ += bytes;
  retired_.back() = {last_record_, retired_.back().bytes + bytes};
}

void Ledger::add_run(const Run& run, Position position, std::uint64_t history) {
  const Member* member = find(run.origin);
  // The root's own run, of a Switch, has no session.
  if (member != nullptr && member->identity.session == run.session) {
    seating_.at(run.origin).accepted = run.last();
    for (ClientSpan span : run.clients()) {
      span.number += position.value;
      clients_.add(member->identity.name, span);
    }
  }
  if (run.load().handlers > 0)
    run.for_each(position, [&](const LoggedRecord& record) { add_handler(record, history); });
  records_ += run.changes();
  last_record_ = {position.value + run.count() - 1};
}

void Ledger::add_handler(const LoggedRecord& record, std::uint64_t history) {
  if (record.handler_kind == 0) return;
  PendingHandler handler{record.handler_kind, Blob{std::string(record.handler_payload)},
                         choose_owner(record.handler_kind, record.origin), false, history};
  handler_bytes_ += weight(handler);
  handlers_.emplace_hint(handlers_.end(), record.position, std::move(handler));
}

void Ledger::enact(const Trim& trim) {
  trimmed_ = trim.through;
  files_.trim(trimmed_);
  forget_departures();
}

void Ledger::enact(const Breach& breach) {
  breaches_.push_back(breach);
  if (breaches_.size() > kRememberedBreaches) breaches_.pop_front();
}

void Ledger::enact(const Withdraw& withdraw) { seating_.at(withdraw.origin).accepted = withdraw.through(); }

void Ledger::enact(const Set& set) {
  for (const auto& [name, value] : set.settings) settings_[name] = value;
  ++sets_;
}

void Ledger::enact(const Standing& next) {
  standings_changed_at_ = point_.position;
  standings_[next.incarnation] = next;
  if (!next.named()) standings_.erase(next.incarnation);
}

Settings Ledger::effective_settings() const {
  Settings settings = settings_;
  const auto cap = settings.find("retired_limit_bytes");
  if (cap != settings.end() && smallest_heap() != 0) cap->second = std::min(cap->second, smallest_heap() / 4);
  return settings;
}

Standing Ledger::standing(Incarnation incarnation) const {
  const auto found = standings_.find(incarnation);
  return found == standings_.end() ? Standing{incarnation} : found->second;
}

void Ledger::enact(const Begin& begin) {
  stretches_.push_back({begin.history, before_});
  if (stretches_.size() > kRememberedStretches) stretches_.pop_front();
  for (auto& [ticket, handler] : handlers_) handler.maybe_ran = handler.maybe_ran || ticket <= before_;
}

void Ledger::enact(const Join& join) {
  const Position here = point_.position;
  members_changed_at_ = here;
  if (!application_ && !join.identity.is_of_earlier_release()) lineage_ = {point_.hash};
  if (!application_) application_ = join.application;
  std::erase(powered_off_, join.identity.name);
  roster_.note_join(join.identity, here);
  if (find(join.identity.incarnation) != nullptr) {
    seating_.set_identity(join.identity);
    Member& member = seating_.at(join.identity.incarnation);
    member.session_at = here;
    member.accepted = {};
  } else {
    seating_.seat({join.identity, slots().first_absent(), here, here, Sequence{}});
  }
  end_session(join.identity.incarnation);
}

void Ledger::enact(const Remove& remove) {
  members_changed_at_ = point_.position;
  standings_.erase(remove.incarnation);
  if (remove.why == Departure::kFenced) {
    fenced_.push_back(remove.incarnation);
  } else {
    departed_.push_back({remove, point_.position});
    forget_departures();
  }
  const Member* member = find(remove.incarnation);
  if (member == nullptr) return;
  if (remove.powered_off) powered_off_.push_back(member->identity.name);
  seating_.unseat(remove.incarnation);
  end_session(remove.incarnation);
}

void Ledger::enact(const Handled& handled) {
  for (const Position ticket : handled.tickets) {
    const auto found = handlers_.find(ticket);
    if (found == handlers_.end()) continue;
    handler_bytes_ -= weight(found->second);
    handlers_.erase(found);
  }
}

// The tree's width may follow the roster, here and in the next.
void Ledger::enact(const Enlist& enlist) {
  roster_.enlist(enlist.host, point_.position);
  members_changed_at_ = point_.position;
}

void Ledger::enact(const Unlist& unlist) {
  roster_.unlist(unlist, point_.position);
  members_changed_at_ = point_.position;
  std::erase(powered_off_, unlist.name);
}

void Ledger::enact(const Routes& routes) {
  seating_.follow(routes);
  members_changed_at_ = point_.position;
}

Incarnation Ledger::choose_owner(std::uint32_t kind, Incarnation preferred) const {
  if (const Member* member = find(preferred); member != nullptr && runs_kind(*member, kind)) return preferred;
  const auto able = std::find_if(members().rbegin(), members().rend(),
                                 [&](const Member& member) { return runs_kind(member, kind); });
  return able == members().rend() ? Incarnation{} : able->identity.incarnation;
}

void Ledger::end_session(Incarnation incarnation) {
  reassign_handlers(incarnation);
  if (files_.staged() && files_.staged()->origin == incarnation) files_.abort("the loader's agent stopped");
}

void Ledger::reassign_handlers(Incarnation lost) {
  std::map<std::uint32_t, Incarnation> heirs;
  for (auto& [ticket, handler] : handlers_) {
    if (handler.owner != lost && handler.owner != Incarnation{}) continue;
    if (handler.owner != Incarnation{} && ticket <= freed_through_) handler.maybe_ran = true;
    const auto [heir, is_new] = heirs.try_emplace(handler.kind);
    if (is_new) heir->second = choose_owner(handler.kind, lost);
    handler.owner = heir->second;
  }
}

std::pair<TreeShape, std::size_t> Ledger::layout(const Member& member, const Config& config) const {
  const std::string& site = member.identity.site;
  const std::size_t hosts = roster_.count_in(site);
  TreeShape shape = config.fanout_grows
                        ? shape_for(hosts, site)
                        : TreeShape{site.empty() ? config.fanout : Seating::kGateways, config.fanout};
  if (config.root_fanout == 0) return {shape, Seating::kSitesUnderRoot};
  if (site.empty()) shape.top = config.root_fanout;
  return {shape, std::max(1U, config.root_fanout / Seating::kGateways)};
}

std::vector<const Member*> Ledger::ancestors(const Member& member, const Config& config) const {
  const auto [shape, sites_under_root] = layout(member, config);
  return seating_.ancestors(member, shape, sites_under_root);
}

std::vector<const Member*> Ledger::backups(const Member& member, const Config& config) const {
  const auto [shape, sites_under_root] = layout(member, config);
  return seating_.backups(member, shape, sites_under_root);
}

std::uint64_t Ledger::smallest_heap() const {
  std::uint64_t smallest = seating_.smallest_heap();
  for (const auto& [coordinator, heap] : roster_.heaps()) smallest = std::min(smallest, heap);
  return smallest;
}

std::optional<Departure> Ledger::departure(Incarnation incarnation) const {
  if (find(incarnation) != nullptr) return std::nullopt;
  if (std::find(fenced_.begin(), fenced_.end(), incarnation) != fenced_.end()) return Departure::kFenced;
  for (const Departed& each : departed_) {
    if (each.removal.incarnation == incarnation) return each.removal.why;
  }
  return std::nullopt;
}

void Ledger::after_decode() {
  require(trimmed_.offset <= point_.offset, "the ledger is trimmed past its end");
  switched_by_ = point_.offset;
  seating_.index();
  roster_.index();
  for (const auto& [incarnation, standing] : standings_)
    require(find(incarnation) != nullptr, "a host is named that is no member");
  for (const Retired& each : retired_) retired_bytes_ += each.bytes;
  for (const auto& [ticket, handler] : handlers_) handler_bytes_ += weight(handler);
}

}  // namespace gracetree::protocol
