#include "cli/rules_session.hpp"

#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include <cerrno>
#include <cmath>
#include <cstring>
#include <iostream>
#include <system_error>
#include <thread>

#include "cli/command.hpp"
#include "cli/health.hpp"
#include "cluster/agent/identity/silence.hpp"

namespace gracetree::cli {

using classifier::ChangeReceipt;
using classifier::Rejection;

namespace {

bool has_host_here(const cluster::Config& config) {
  for (auto member = static_cast<cluster::MemberIndex>(config.coordinator_count());
       member < config.members.size(); ++member) {
    if (std::filesystem::exists(config.directory_of(member))) return true;
  }
  return false;
}

// Of several hosts on this machine, one that holds the table, unless the user has named a host.
cluster::MemberIndex prefer_holder(const RulesOptions& options, const cluster::Config& config,
                                   cluster::MemberIndex first) {
  const std::string& name = options.table_to_hold.empty() ? options.scope.table : options.table_to_hold;
  if (!options.cluster.host.empty() || name == classifier::kMainTableName) return first;
  const auto holds = [&](cluster::MemberIndex member) {
    try {
      const cluster::Member& host = config.members[member];
      return host.role == cluster::Role::kHost &&
             classifier::Table::open(Domain::open(host.domain, {.create = false, .housekeeping = false}),
                                     name);
    } catch (const std::exception&) {
      return false;
    }
  };
  if (holds(first)) return first;
  const auto running = cluster::running_members(config);
  const auto holder = std::ranges::find_if(running, holds);
  return holder != running.end() ? *holder : first;
}

std::string user_name() {
  const passwd* const user =
      getpwuid(getuid());  // NOLINT(concurrency-mt-unsafe): no other thread has started
  return user != nullptr && std::strlen(user->pw_name) <= 32 ? user->pw_name : std::to_string(getuid());
}

}  // namespace

// Where no host answers, the agent of this machine's host may be restarting.
cluster::MemberIndex choose_host(const RulesOptions& options, const cluster::Config& config) {
  const auto deadline = std::chrono::steady_clock::now() + options.timeout();
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    if (!options.cluster.host.empty() || !has_host_here(config)) return options.cluster.member(config);
    // What keeps this from looking, such as a lack of rights, is an error at once.
    const auto running = cluster::running_members(config);
    if (!running.empty()) {
      try {
        const cluster::MemberIndex member = options.cluster.member(config);
        if (config.members[member].role == cluster::Role::kHost) return member;
      } catch (const cluster::Error&) {
        // The agent has just gone.
      }
    }
    if (std::chrono::steady_clock::now() <= deadline) continue;
    if (!running.empty() && running.front() >= config.coordinator_count())
      throw Broken(cluster::explain_silence(config.directory_of(running.front())));
    throw Broken("no host's agent answers on this machine; start it with `gracetree up`");
  }
}

CLI::App& RulesOptions::add_query(CLI::App& rules, const std::string& name, const std::string& help) {
  CLI::App& command = *rules.add_subcommand(name, help);
  cluster.add_to(command);
  add_servers(command, servers);
  command.add_option("--table", scope.table, "The table")->capture_default_str();
  command.add_option("--timeout", timeout_seconds, "Seconds to wait for each step")
      ->check(CLI::Range(0.001, 1e6))
      ->capture_default_str();
  return command;
}

CLI::App& RulesOptions::add_change(CLI::App& rules, const std::string& name, const std::string& help) {
  CLI::App& command = add_query(rules, name, help);
  command.add_flag("--wait", wait, "Wait until the change is in force on every host");
  command
      .add_flag("--wait-healthy", wait_healthy,
                "Wait for all hosts but those that are silent, stalled or late, and name those")
      ->excludes("--wait");
  command
      .add_option("--allowance", allowance_seconds,
                  "Seconds to wait for a late host before leaving it out, unless it is named as behind")
      ->check(CLI::Range(0.0, 1e6))
      ->needs("--wait-healthy");
  command.preparse_callback([this](std::size_t) { scope.author = user_name(); });
  command.add_option("--author", scope.author,
                     "Whom `rules watch` names for the change; by default the user");
  return command;
}

CLI::App& RulesOptions::add_edit(CLI::App& rules, const std::string& name, const std::string& help) {
  CLI::App& command = add_change(rules, name, help);
  command.add_flag("--emergency", emergency,
                   "Use the room that is kept back while other changes are refused at a cap");
  command
      .add_option("--if-unchanged-since", if_unchanged_since,
                  "Refuse an edit if a change after this revision has touched its rule")
      ->type_name("REVISION");
  return command;
}

void write_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the output");
  }
}

RulesSession::RulesSession(const RulesOptions& options)
    : wait_(options.wait),
      wait_healthy_(options.wait_healthy),
      allowance_(std::lround(options.allowance_seconds * 1000)),
      edit_options_{.emergency = options.emergency} {
  if (!options.servers.addresses.empty()) {
    service_ = remote_api().connect(options.servers, options.timeout(), options.scope);
    return;
  }
  const cluster::Config config = options.cluster.config();
  const cluster::MemberIndex host = prefer_holder(options, config, choose_host(options, config));
  why_no_root_ = [config, host] { return why_no_root(config, host); };
  try {
    service_ = service::connect_to_host(config, host, options.timeout(), options.scope);
  } catch (const cluster::Error& error) {
    throw Broken(error.what());
  }
}

void RulesSession::require_applied(const ChangeReceipt& receipt, std::string_view what) {
  if (receipt) return;
  const std::string message = fmt::format("{}: {}", what, receipt.reason);
  const Rejection why = receipt.rejection;
  const bool is_mistake =
      why == Rejection::kMalformed || why == Rejection::kExists || why == Rejection::kAbsent ||
      why == Rejection::kAmbiguous || why == Rejection::kNoRoom || why == Rejection::kOverQuota ||
      (why >= Rejection::kNoTable && why <= Rejection::kTooManyCounters) ||
      (why >= Rejection::kInRollout && why <= Rejection::kAborted) || why >= Rejection::kNoSet;
  if (is_mistake) throw classifier::InputError(message);
  throw Broken(message);
}

void RulesSession::finish(const ChangeReceipt& receipt, std::string_view what, std::string_view done,
                          Revision revision) {
  const bool unknown = receipt.effect == classifier::Effect::kUnknown;
  if (is_at_a_cap(receipt)) std::cerr << holders_line();
  if (receipt.outcome == cluster::Outcome::kNoQuorum && why_no_root_) std::cerr << why_no_root_();
  require_applied(
      receipt,
      fmt::format(fmt::runtime(unknown ? "the attempt to {} may have taken effect" : "cannot {}"), what));
  wait_if_asked(receipt.position);
  fmt::print("{}: {} at position {}{}\n", done,
             wait_           ? "in force"
             : wait_healthy_ ? "on the healthy hosts"
                             : "accepted",
             static_cast<std::uint64_t>(receipt.position),
             revision == Revision::kPrinted ? fmt::format(", revision {}", receipt.revision) : "");
  if (!receipt.reason.empty()) fmt::print("{}\n", receipt.reason);
}

std::string RulesSession::holders_line() try {
  std::vector<std::string> names;
  for (const auto& [host, silent, processors] : service_->holders()) {
    names.push_back(host + (silent               ? " (silent)"
                            : processors.empty() ? ""
                                                 : fmt::format(" (processor {:?})", processors.front())));
  }
  return names.empty() ? "" : fmt::format("gracetree: frees are held by {}\n", fmt::join(names, ", "));
} catch (const cluster::Error&) {
  return {};  // The refusal itself must still be told.
}

void RulesSession::wait_if_asked(cluster::Position position) {
  if (!wait_ && !wait_healthy_) return;
  service::Waited waited;
  try {
    waited = service_->wait(position, {wait_healthy_, allowance_});
  } catch (const std::runtime_error& error) {
    throw Broken(fmt::format("accepted at position {}, but not known to be in force: {}",
                             static_cast<std::uint64_t>(position), error.what()));
  }
  awaited_through_ = waited.through;
  if (std::exchange(left_out_, waited.left_out) != waited.left_out && !left_out_.empty())
    std::cerr << fmt::format("gracetree: did not wait for {}\n", fmt::join(left_out_, ", "));
  if (waited.reached) return;
  throw Broken(
      fmt::format("accepted at position {}, but not in force yet; `gracetree status` says who holds it",
                  static_cast<std::uint64_t>(position)));
}

}  // namespace gracetree::cli
