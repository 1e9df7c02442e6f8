#include "cluster/agent/fencing/fencer.hpp"

#include <set>

#include "cluster/agent/fencing/evidence.hpp"

namespace gracetree::cluster {
namespace {

constexpr auto kProgramTimeout = std::chrono::seconds(120);
/// By then a host whose power is off has been named as silent.
constexpr auto kSilenceShowsWithin = std::chrono::seconds(5);
constexpr std::ptrdiff_t kMaxPrograms = 32;
/// A reason that holds for a whole fleet is reported for as many hosts as `status` lists.
constexpr std::size_t kHostsExplained = 10;
constexpr std::string_view kPowerKey = "fence_program";
constexpr std::string_view kReplacedKey = "fence_replaced_program";

void require_program(std::string_view key, const std::vector<std::string>& program) try {
  if (!program.empty()) find_program(program.front());
} catch (const Error& error) {
  throw Error(fmt::format("{} in the cluster file: {}", key, error.what()));
}

std::set<std::string> listed_hosts(const Directory& directory) {
  std::set<std::string> names;
  for (const Member& host : directory.hosts()) {
    if (directory.find_listed(host.id)) names.insert(host.name);
  }
  return names;
}

bool precedes(const protocol::MemberStatus& earlier, const protocol::MemberStatus& later) {
  return earlier.identity.name == later.identity.name && earlier.joined_at < later.joined_at;
}

bool has_successor(const protocol::MemberStatus& member, const protocol::ClusterStatus& status) {
  return std::ranges::any_of(status.members, [&](const auto& other) { return precedes(member, other); });
}

}  // namespace

Fencer::Fencer(Context& context, protocol::Coordinator& coordinator, Alerter alert)
    : context_(context),
      coordinator_(coordinator),
      alert_(std::move(alert)),
      policy_(context.config.fence_after, listed_hosts(context.directory())) {
  require_program(kPowerKey, context.config.fence_program);
  require_program(kReplacedKey, context.config.fence_replaced_program);
}

void Fencer::tick(const protocol::ClusterStatus& status) {
  const bool powers_off = !context_.config.fence_program.empty();
  const bool asks_about_replaced = !context_.config.fence_replaced_program.empty();
  if (!powers_off && !asks_about_replaced) return;
  std::set<protocol::Incarnation> members;
  for (const auto& member : status.members) {
    members.insert(member.identity.incarnation);
    if (!member.silent_for) explained_.erase(member.identity.incarnation);
  }
  std::erase_if(explained_,
                [&](const auto& each) { return !status.is_root || !members.contains(each.first); });
  if (!status.powered_off.empty()) policy_.set_hosts(listed_hosts(context_.directory()));
  policy_.set_fence_after(context_.logged.fence_after.load());
  const bool was_holding_back = policy_.most_are_silent();
  const auto due = policy_.observe(status, now());
  if (powers_off) explain_shared_names(status);
  explain_holding_back(status);
  for (auto& [incarnation, attempt] : attempts_)
    follow(attempt, std::ranges::count(due, incarnation, &protocol::Identity::incarnation) > 0);
  for (const auto& member : status.members) {
    const auto attempt = attempts_.find(member.identity.incarnation);
    if (attempt != attempts_.end() && !attempt->second.failure.empty())
      explain(member.identity, std::exchange(attempt->second.failure, {}));
  }
  std::erase_if(attempts_, [&](const auto& each) {
    const auto& attempt = each.second;
    if (attempt.program) return false;
    if (attempt.confirmed) return status.is_root && !members.contains(each.first);
    return Clock::now() - attempt.started > context_.logged.fence_after.load();
  });
  for (const auto& member : status.members) {
    const auto incarnation = member.identity.incarnation;
    // Nothing will now account for the machine that returned, so the program is asked again.
    if (is_confirmed(member) && attempts_.at(incarnation).returned && !has_successor(member, status))
      attempts_.erase(incarnation);
    if (is_gone(member, status)) coordinator_.fence(incarnation, protocol::FencedBy::kProgram);
    if (attempts_.contains(incarnation)) continue;
    if (powers_off && std::ranges::count(due, &member.identity) > 0) start(member, status);
    if (asks_about_replaced && policy_.replaced().contains(incarnation)) ask_about_replaced(member.identity);
  }
  if (policy_.most_are_silent() && !was_holding_back) {
    context_.log.warn("most hosts are silent, so the fencing program is run for none");
  }
}

void Fencer::explain(const protocol::Identity& host, const std::string& reason) {
  if (std::exchange(explained_[host.incarnation], reason) == reason) return;
  alert_({"not-fenced", host.name, host.incarnation, host.name,
          fmt::format("incarnation {:016x}: {}", host.incarnation.value, reason)});
}

void Fencer::explain_shared_names(const protocol::ClusterStatus& status) {
  const bool asks_about_replaced = !context_.config.fence_replaced_program.empty();
  for (const auto& member : status.members) {
    const protocol::Identity& host = member.identity;
    if (!member.silent_for || !policy_.shared_names().contains(host.name)) continue;
    if (asks_about_replaced && (policy_.replaced().contains(host.incarnation) ||
                                *member.silent_for < context_.logged.fence_after.load()))
      continue;
    explain(host, "the fencing program is not run for it, since its incarnations may be on several machines");
  }
}

void Fencer::explain_holding_back(const protocol::ClusterStatus& status) {
  if (!policy_.most_are_silent() && status.lost_copies.empty()) return;
  const std::string reason =
      fmt::format("the fencing program is not run for it while {}",
                  status.lost_copies.empty() ? "most hosts are silent" : "the log is lost");
  std::size_t count = 0;
  for (const auto& member : status.members) {
    if (!member.silent_for || *member.silent_for < context_.logged.fence_after.load()) continue;
    if (++count > kHostsExplained) return;
    if (!attempts_.contains(member.identity.incarnation)) explain(member.identity, reason);
  }
}

void Fencer::start(const protocol::MemberStatus& silent, const protocol::ClusterStatus& status) {
  const auto comes_first = [&](const auto& other) { return precedes(other, silent) && !is_confirmed(other); };
  if (std::ranges::any_of(status.members, comes_first)) return;
  const auto& host = silent.identity;
  Attempt* attempt = begin_attempt(host);
  if (attempt == nullptr) return;
  if (host.wire_version != kWireVersion) {
    return explain(
        host,
        "the fencing program is not run for it, since it joined under an earlier release and may be "
        "waiting for its upgrade");
  }
  // Either address may be another machine's by now.
  const Member member = context_.directory().find_listed(host.address).value_or(Member{});
  if (member.name != host.name || member.address != host.location) {
    return explain(
        host,
        fmt::format("the fencing program is not run for it, since the cluster file of {} does not give it "
                    "the address {}, with which it joined; see `gracetree host set-address`",
                    context_.member().name, host.location));
  }
  std::vector arguments{member.name, member.address, fmt::format("{:016x}", host.incarnation.value)};
  attempt->key = kPowerKey;
  attempt->returned = has_successor(silent, status);
  if (attempt->returned) arguments.emplace_back("returned");
  run(*attempt, context_.config.fence_program, arguments);
}

void Fencer::ask_about_replaced(const protocol::Identity& host) {
  Attempt* attempt = begin_attempt(host);
  if (attempt == nullptr) return;
  attempt->host = "the replaced machine of " + host.name;
  attempt->key = kReplacedKey;
  const std::string hardware = Evidence::parse(host.evidence).hardware;
  run(*attempt, context_.config.fence_replaced_program,
      {host.name, host.location, fmt::format("{:016x}", host.incarnation.value),
       hardware.empty() ? "-" : hardware});
}

Fencer::Attempt* Fencer::begin_attempt(const protocol::Identity& host) {
  const auto running = std::count_if(attempts_.begin(), attempts_.end(),
                                     [](const auto& each) { return each.second.program.has_value(); });
  if (running >= kMaxPrograms) return nullptr;
  auto& attempt = attempts_[host.incarnation];
  attempt.host = host.name;
  attempt.started = Clock::now();
  return &attempt;
}

void Fencer::run(Attempt& attempt, std::vector<std::string> program,
                 const std::vector<std::string>& arguments) {
  program.insert(program.end(), arguments.begin(), arguments.end());
  context_.log.warn("running the fencing program for {}", attempt.host);
  try {
    attempt.program.emplace(program, context_.config.directory_of(context_.self) / "fence.log",
                            Child::Lifetime::kGroup);
  } catch (const Error& error) {
    attempt.failure = fmt::format("{} failed on {}: {}", attempt.key, context_.member().name, error.what());
  }
}

void Fencer::follow(Attempt& attempt, bool is_due) {
  if (attempt.program) {
    const auto status = attempt.program->exit_status();
    if (!status && Clock::now() - attempt.started < kProgramTimeout) return;
    attempt.program.reset();
    attempt.confirmed = status == 0;
    attempt.ended = Clock::now();
    context_.log.warn("the fencing program {} that {} is off",
                      attempt.confirmed ? "confirmed" : "did not confirm", attempt.host);
    if (!attempt.confirmed) {
      attempt.failure =
          fmt::format("{} {}, and is run again later; see fence.log in the folder of {}", attempt.key,
                      status ? fmt::format("failed with status {}", *status) : "did not end in time",
                      context_.member().name);
    }
  }
  if (attempt.returned && !is_due) attempt.confirmed = false;
}

bool Fencer::is_confirmed(const protocol::MemberStatus& member) const {
  const auto attempt = attempts_.find(member.identity.incarnation);
  return attempt != attempts_.end() && attempt->second.confirmed;
}

bool Fencer::is_gone(const protocol::MemberStatus& member, const protocol::ClusterStatus& status) const {
  if (!is_confirmed(member)) return false;
  const Attempt& attempt = attempts_.at(member.identity.incarnation);
  return !attempt.returned || std::ranges::any_of(status.members, [&](const auto& later) {
    if (!precedes(member, later)) return false;
    if (!later.silent_for) return Clock::now() - attempt.ended >= kSilenceShowsWithin;
    return is_confirmed(later) && !attempts_.at(later.identity.incarnation).returned;
  });
}

}  // namespace gracetree::cluster
