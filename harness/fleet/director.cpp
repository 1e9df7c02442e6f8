#include "harness/fleet/director.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/signal_set.hpp>

#include "cli/stop_signals.hpp"

namespace gracetree::fleet {
namespace {

using namespace std::chrono_literals;
using workload::Clock;
using workload::Time;

constexpr auto kGatherLimit = 10min;
constexpr auto kNoticePeriod = 15s;
constexpr auto kDrainLimit = 60s;
constexpr auto kSettleLimit = 90s;
constexpr auto kFarewellLimit = 5s;
// A submission whose writer was killed, or gave up, may still be on its way into the log. The log must have
// stood still this long, which outlasts a change of root.
constexpr auto kStragglerWait = 2s;

std::vector<std::string> names_of(const cluster::Config& config) {
  std::vector<std::string> names;
  names.reserve(config.members.size());
  for (const cluster::Member& member : config.members) names.push_back(member.name);
  return names;
}

}  // namespace

Director::Director(const Launch& launch, const cluster::Config& config, const cluster::TlsContext* tls,
                   Findings::Rules rules)
    : workload_(launch.workload()),
      names_(names_of(config)),
      fingerprint_(launch.fingerprint()),
      rules_(rules),
      findings_(workload_, names_, rules),
      members_(names_.size()),
      writer_done_(rules.applies_updates ? workload_.machine.writers : 0),
      bulletin_{.run_id = launch.run_id},
      listener_(io_, launch.director, tls, {.frame = [this](Link& link, std::string_view frame) {
                  hear(link, decode_heartbeat(frame));
                }}) {}

workload::RunReport Director::run(const std::function<void()>& watch) {
  asio::signal_set signals(io_);
  for (const int signal : cli::stop_signal_numbers()) signals.add(signal);
  signals.async_wait([](std::error_code cancelled, int) {
    if (!cancelled) throw std::runtime_error("interrupted");
  });
  const Ticker ticker(io_, kTickPeriod, [&] {
    if (bulletin_.stage != Stage::kOver) watch();
    advance();
  });
  try {
    io_.run();
  } catch (const std::exception&) {
    abandon();
    throw;
  }
  return report_;
}

// Members cannot tell a director that has gone from a partition, and would wait for it.
void Director::abandon() {
  bulletin_.stage = Stage::kOver;
  for (Member& member : members_) tell(member);
  io_.poll();
}

void Director::hear(Link& link, const Heartbeat& heartbeat) {
  if (heartbeat.member >= members_.size()) throw cluster::Malformed("no such member");
  if (heartbeat.fingerprint != fingerprint_) {
    if (bulletin_.stage != Stage::kGathering) throw cluster::Malformed("a member of another run");
    throw workload::BadWorkload(names_[heartbeat.member] + " was given another workload, tracker or --check");
  }
  Member& member = members_[heartbeat.member];
  if (member.life != heartbeat.life) {
    member = {.life = heartbeat.life, .evidence_heard = heartbeat.first_evidence};
    for (const std::uint32_t writer : writers_on(workload_, heartbeat.member)) {
      if (rules_.applies_updates) writer_done_[writer] = false;
    }
  }
  member.link = link.shared_from_this();
  member.last_heard = Clock::now();
  member.ready = heartbeat.ready;
  if (heartbeat.root) root_ = heartbeat.member;
  if (heartbeat.last_update > last_update_) {
    last_update_ = heartbeat.last_update;
    if (Clock::now() < end_ + kDrainLimit) quiet_since_.reset();
  }
  findings_.heard_of_free(heartbeat.freed_through, monotonic_now());

  std::uint64_t number = heartbeat.first_evidence;
  for (const std::string& bytes : heartbeat.evidence) {
    if (number++ != member.evidence_heard) continue;
    ++member.evidence_heard;
    take(heartbeat.member, decode_evidence(bytes));
  }
  tell(member);
}

void Director::take(MemberIndex member, const Evidence& evidence) {
  findings_.add(member, evidence);
  const auto* tick = std::get_if<WriterTick>(&evidence);
  if (tick != nullptr && tick->writer != WriterTick::kReaders) writer_done_.at(tick->writer) = tick->done;
  if (const auto* finished = std::get_if<Finished>(&evidence)) {
    members_[member].finished = true;
    failed_ = failed_ || finished->failed;
  }
}

void Director::tell(Member& member) {
  if (!member.link || !member.link->is_open()) return;
  bulletin_.now = monotonic_now();
  bulletin_.freed_through = findings_.freed_through();
  bulletin_.evidence_heard = member.evidence_heard;
  send(*member.link, encode(bulletin_));
}

void Director::enter(Stage stage) {
  if (stage == Stage::kOver) {
    report_ = findings_.report();
    bulletin_.ok = report_.ok();
  }
  bulletin_.stage = stage;
  stage_began_ = Clock::now();
  for (Member& member : members_) tell(member);
}

void Director::gather(Time now) {
  std::vector<std::string_view> awaited;
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    if (!members_[member].ready) awaited.push_back(names_[member]);
  }
  if (awaited.empty()) {
    const workload::Duration lead = 300ms + members_.size() * 3ms;
    bulletin_.start = monotonic_now() + lead.count();
    findings_.starts_at(bulletin_.start);
    start_unix_s_ = workload::seconds(std::chrono::system_clock::now().time_since_epoch() + lead);
    end_ = now + lead + workload_.duration();
    if (rules_.outside_faults)
      fmt::print(stderr, "the first phase begins at Unix time {:.1f}\n", start_unix_s_);
    return enter(Stage::kRunning);
  }
  if (now - last_notice_ < kNoticePeriod) return;
  last_notice_ = now;
  const std::string notice =
      fmt::format("{} members are not ready, the first being {}", awaited.size(), awaited[0]);
  if (now - stage_began_ > kGatherLimit) throw std::runtime_error(notice);
  fmt::print(stderr, "waiting: {}\n", notice);
}

// Once for each fault. A coordinator that came to it late and asked afresh would find that it had taken over
// from the victim, and strike itself too.
void Director::name_roots() {
  const workload::Duration soon = workload::Duration(monotonic_now() - bulletin_.start) + 2 * kTickPeriod;
  const auto due = std::ranges::count_if(workload_.faults, [soon](const workload::Fault& fault) {
    return fault.target == workload::FaultTarget::kRoot && fault.at <= soon;
  });
  if (std::cmp_equal(due, bulletin_.roots.size())) return;
  bulletin_.roots.resize(due, root_);
  for (Member& member : std::span(members_).first(workload_.machine.coordinators)) tell(member);
}

bool Director::is_lost(MemberIndex member, Time now) const {
  return now - members_[member].last_heard > 10s + 2 * quiet_period(workload_.machine);
}

bool Director::writers_done(Time now) const {
  const std::vector<MemberIndex> members = members_of_writers(workload_);
  for (std::uint32_t writer = 0; writer < writer_done_.size(); ++writer) {
    if (!writer_done_[writer] && !is_lost(members[writer], now)) return false;
  }
  return true;
}

bool Director::all_finished(Time now) const {
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    if (!members_[member].finished && !is_lost(member, now)) return false;
  }
  return true;
}

void Director::advance() {
  const Time now = Clock::now();
  if (failed_ && bulletin_.stage < Stage::kSettling) return enter(Stage::kOver);
  switch (bulletin_.stage) {
    case Stage::kGathering:
      return gather(now);
    case Stage::kRunning:
      name_roots();
      if (now < end_ || (!writers_done(now) && now < end_ + kDrainLimit)) return;
      if (!quiet_since_) quiet_since_ = now;
      if (now < *quiet_since_ + kStragglerWait) return;
      if (!writers_done(now))
        findings_.add(0, problem("writers still waited for frees a minute after the end"));
      bulletin_.settle_through = last_update_;
      return enter(Stage::kSettling);
    case Stage::kSettling:
      if (all_finished(now) || now > stage_began_ + kSettleLimit) enter(Stage::kOver);
      return;
    case Stage::kOver:
      const auto is_connected = [](const Member& member) { return member.link && member.link->is_open(); };
      if (std::ranges::none_of(members_, is_connected) || now > stage_began_ + kFarewellLimit) io_.stop();
  }
}

}  // namespace gracetree::fleet
