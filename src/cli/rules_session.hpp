// What the `gracetree rules` commands share: their common options, and a connection to a host or a server.
#pragma once

#include <chrono>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cli/remote/api.hpp"

namespace gracetree::cli {

struct RulesOptions {
  ClusterOptions cluster;
  remote::Servers servers;
  classifier::RuleScope scope;
  std::string table_to_hold;  // if the command needs a host that holds another table than the scope has
  double timeout_seconds = 10;
  bool wait = false;
  bool wait_healthy = false;
  double allowance_seconds = 0;
  bool emergency = false;
  std::optional<std::uint64_t> if_unchanged_since;

  std::chrono::milliseconds timeout() const {
    return std::chrono::milliseconds(static_cast<long>(timeout_seconds * 1000));
  }

  // These add a command with the options. Only a change has --wait and --author, and only an edit
  // --emergency and --if-unchanged-since.
  CLI::App& add_query(CLI::App& rules, const std::string& name, const std::string& help);
  CLI::App& add_change(CLI::App& rules, const std::string& name, const std::string& help);
  CLI::App& add_edit(CLI::App& rules, const std::string& name, const std::string& help);
};

// Each adds the commands of its file.
void add_rules_load_commands(CLI::App& rules);
void add_rules_apply_command(CLI::App& rules);
void add_rules_observe_commands(CLI::App& rules);
void add_rules_history_commands(CLI::App& rules);
void add_rules_generate_command(CLI::App& rules);
void add_rules_rollout_commands(CLI::App& rules);
void add_label_command(CLI::App& host);

inline constexpr const char* kSelectorHelp =
    "Labels that must all hold, such as ring=canary,site=east or name=host1, and perhaps a share such as "
    "10%; "
    "or all";

inline constexpr const char* kPastTimeHelp =
    "A time such as 2027-01-10T06:00:00Z, or so long ago, such as 10m";
// Throws InputError.
classifier::LogTime parse_past_time(const std::string& text);

inline std::string_view word_for(classifier::ChangeKind kind) {
  constexpr std::array<std::string_view, 4> kWords = {"edits", "expiry", "load", "rollback"};
  return kWords.at(static_cast<std::size_t>(kind));
}

// Writes to standard output at once, or throws.
void write_output(std::string_view text);

cluster::MemberIndex choose_host(const RulesOptions& options, const cluster::Config& config);

// Gives what `work` does, and throws a failure of the cluster as Broken.
template <typename Work>
auto or_broken(Work work) try {
  return work();
} catch (const cluster::Error& error) {
  throw Broken(error.what());
}

// Failures of the cluster are thrown as Broken.
class RulesSession {
 public:
  // Waits until the host has joined, since it may not be read before then.
  explicit RulesSession(const RulesOptions& options);

  service::Service& service() { return *service_; }
  const classifier::ChangeOptions& edit_options() const { return edit_options_; }

  // Throws unless the change was applied. `what` begins the message.
  static void require_applied(const classifier::ChangeReceipt& receipt, std::string_view what);
  // The same, and then waits as --wait says and prints `done` with the outcome.
  enum class Revision : std::uint8_t { kPrinted, kLeftOut };
  void finish(const classifier::ChangeReceipt& receipt, std::string_view what, std::string_view done,
              Revision revision = Revision::kPrinted);
  static bool is_at_a_cap(const classifier::ChangeReceipt& receipt) {
    return receipt.outcome == cluster::Outcome::kRetiredLimit ||
           receipt.outcome == cluster::Outcome::kStoreFull;
  }
  // A line for standard error that names the hosts which hold frees, if the root knows of any.
  std::string holders_line();
  // What the waits have reached.
  cluster::Position awaited_through() const { return awaited_through_; }
  // Waits for the position as --wait or --wait-healthy says.
  void wait_if_asked(cluster::Position position);

 private:
  const bool wait_;
  const bool wait_healthy_;
  const std::chrono::milliseconds allowance_;
  const classifier::ChangeOptions edit_options_;
  std::vector<std::string> left_out_;  // as last printed
  cluster::Position awaited_through_{};
  std::unique_ptr<service::Service> service_;
  std::function<std::string()> why_no_root_;  // A server does not tell.
};

}  // namespace gracetree::cli
