#include "cluster/agent/fencing/fencer.hpp"

#include <set>

#include "cluster/agent/fencing/evidence.hpp"

namespace gracetree::cluster {
namespace {

constexpr auto kProgramTimeout = std::chrono::seconds(120);
/// By then a host whose power is off has been named as silent.
constexpr auto kSilenceShowsWithin = std::chrono::seconds(5);
constexpr std::ptrdiff_t kMaxPrograms = 32;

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

Fencer::Fencer(Context& context, protocol::Coordinator& coordinator)
    : context_(context),
      coordinator_(coordinator),
      policy_(context.config.fence_after, listed_hosts(context.directory())) {
  for (const auto* program : {&context.config.fence_program, &context.config.fence_replaced_program}) {
    if (!program->empty()) find_program(program->front());
  }
}

void Fencer::tick(const protocol::ClusterStatus& status) {
  const bool powers_off = !context_.config.fence_program.empty();
  const bool asks_about_replaced = !context_.config.fence_replaced_program.empty();
  if (!powers_off && !asks_about_replaced) return;
  std::set<protocol::Incarnation> members;
  for (const auto& member : status.members) members.insert(member.identity.incarnation);
  if (!status.powered_off.empty()) policy_.set_hosts(listed_hosts(context_.directory()));
  policy_.set_fence_after(context_.logged.fence_after.load());
  const bool was_holding_back = policy_.most_are_silent();
  const std::set<std::string> explained = policy_.shared_names();
  const auto due = policy_.observe(status, now());
  for (const std::string& name : policy_.shared_names()) {
    if (!powers_off || explained.contains(name)) continue;
    const auto is_asked_about = [&](const auto& member) {
      return member.identity.name == name && policy_.replaced().contains(member.identity.incarnation);
    };
    if (asks_about_replaced && std::ranges::any_of(status.members, is_asked_about)) continue;
    context_.log.warn(
        "the fencing program is not run for {:?}: its incarnations may be on several machines. Run "
        "`gracetree host fence` for each whose power is off",
        name);
  }
  for (auto& [incarnation, attempt] : attempts_)
    follow(attempt, std::ranges::count(due, incarnation, &protocol::Identity::incarnation) > 0);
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

void Fencer::start(const protocol::MemberStatus& silent, const protocol::ClusterStatus& status) {
  const auto comes_first = [&](const auto& other) { return precedes(other, silent) && !is_confirmed(other); };
  if (std::ranges::any_of(status.members, comes_first)) return;
  const auto& host = silent.identity;
  Attempt* attempt = begin_attempt(host);
  if (attempt == nullptr) return;
  if (host.wire_version != kWireVersion) {
    return context_.log.warn(
        "the fencing program is not run for {:?}: it joined under an earlier release, and may be waiting for "
        "its "
        "upgrade. If its power is off, run `gracetree host fence`",
        host.name);
  }
  // Either address may be another machine's by now.
  const Member member = context_.directory().find_listed(host.address).value_or(Member{});
  if (member.name != host.name || member.address != host.location) {
    return context_.log.warn(
        "the fencing program is not run for {:?}: the cluster file does not give it the address {:?}, with "
        "which it joined",
        host.name, host.location);
  }
  std::vector arguments{member.name, member.address, fmt::format("{:016x}", host.incarnation.value)};
  attempt->returned = has_successor(silent, status);
  if (attempt->returned) arguments.emplace_back("returned");
  run(*attempt, context_.config.fence_program, arguments);
}

void Fencer::ask_about_replaced(const protocol::Identity& host) {
  Attempt* attempt = begin_attempt(host);
  if (attempt == nullptr) return;
  attempt->host = "the replaced machine of " + host.name;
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
    context_.log.error("{}", error.what());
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
