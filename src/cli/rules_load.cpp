// gracetree rules load|diff|rollback
#include <fmt/format.h>

#include <iostream>
#include <memory>

#include "classifier/text/input.hpp"
#include "cli/json_lines.hpp"
#include "cli/rules_session.hpp"
#include "host/os/bulk_work.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;
using namespace std::chrono_literals;

struct Arguments : RulesOptions {
  std::string file;
  std::uint32_t step = 1;
  std::uint32_t rule_bytes = kMinRuleBytes;
  std::optional<std::uint64_t> if_revision;
  std::optional<std::string> stage;
  bool dry_run = false;
  bool allow_empty = false;
  bool json = false;
};

// A line on standard error every two seconds, so that a short load prints none.
class ProgressLines {
 public:
  void show(std::string_view what) {
    const auto now = std::chrono::steady_clock::now();
    if (now - shown_ < 2s) return;
    shown_ = now;
    std::cerr << fmt::format("gracetree: {} s: {}\n", (now - began_) / 1s, what);
  }

  void show(const cluster::LoadProgress& progress) {
    if (progress.step == cluster::LoadStep::kStoring) {
      show(fmt::format("stored {} MB", progress.done / 1'000'000));
    } else if (progress.step == cluster::LoadStep::kWaiting) {
      show("waiting for the coordinators, or for an earlier load");
    } else if (progress.total == 0 || progress.done < progress.total / 100) {
      show("taking memory for the table");
    } else if (progress.done < progress.total) {
      show(fmt::format("building the table: {}%", 100 * progress.done / progress.total));
    } else {
      show("waiting for every host to finish its table");
    }
  }

 private:
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point shown_ = began_;
};

LoadOptions options_of(const Arguments& arguments, ProgressLines& lines) {
  return {.if_revision = arguments.if_revision,
          .rule_bytes = arguments.rule_bytes,
          .progress = [&lines](const cluster::LoadProgress& now) { lines.show(now); },
          .allow_empty = arguments.allow_empty,
          .stage = arguments.stage};
}

void load(const Arguments& arguments) {
  ProgressLines progress;
  const host::BulkWork bulk;
  const std::vector<RuleLine> lines =
      read_rule_file(arguments.file, arguments.step,
                     [&](std::uint64_t rules) { progress.show(fmt::format("read {} rules", rules)); });
  RulesSession session(arguments);
  const std::string what = "load " + arguments.file;
  LoadPreview preview;
  const ChangeReceipt receipt = or_broken([&] {
    return session.service().load(lines, options_of(arguments, progress),
                                  arguments.dry_run ? &preview : nullptr);
  });
  std::string rules = fmt::format("{} rules", lines.size() - receipt.expired);
  if (receipt.expired != 0) rules += fmt::format(" (leaving out {} expired)", receipt.expired);
  if (receipt && receipt.discarded != 0) {
    std::cerr << fmt::format(
        "gracetree: the staged side lacks the changes of revisions {} to {}, which were made while it was "
        "being "
        "built; see `gracetree rules history`\n",
        receipt.revision - receipt.discarded, receipt.revision - 1);
  }
  if (!arguments.dry_run) {
    return session.finish(
        receipt, what,
        arguments.stage ? fmt::format("staged {} on {}", rules, *arguments.stage) : "loaded " + rules);
  }
  RulesSession::require_applied(receipt, "cannot " + what);
  fmt::print(
      "would load {} over revision {}: {} inserted, {} deleted, {} with another action, {} renumbered, "
      "{} with another deadline, counter, comment or version\n",
      rules, preview.revision, preview.inserted, preview.deleted, preview.changed, preview.renumbered,
      preview.amended);
}

constexpr int kExitDiffers = 1;

// As with diff(1), the status 1 means only that there is a difference.
void diff(const Arguments& arguments) try {
  const host::BulkWork bulk;
  const std::vector<RuleLine> lines = read_rule_file(arguments.file, arguments.step);
  RulesSession session(arguments);
  JsonLines json("edits");
  bool differs = false;
  const auto write = [&](std::string_view text) {
    differs = differs || !text.empty();
    arguments.json ? json(text) : write_output(text);
  };
  const std::uint64_t revision = or_broken([&] { return session.service().diff(lines, write); });
  if (arguments.json) json.finish(revision);
  if (differs) throw CLI::RuntimeError(kExitDiffers);
} catch (const Broken& failure) {
  throw std::runtime_error(failure.what());
}

void roll_back(const Arguments& arguments) {
  ProgressLines progress;
  RulesSession session(arguments);
  const ChangeReceipt receipt =
      or_broken([&] { return session.service().roll_back(options_of(arguments, progress)); });
  session.finish(receipt, "roll back",
                 fmt::format("rolled back the last load, discarding {} later edit{}", receipt.discarded,
                             receipt.discarded == 1 ? "" : "s"));
}

}  // namespace

void add_rules_load_commands(CLI::App& rules) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* help, void (*run)(const Arguments&)) -> CLI::App& {
    CLI::App& command = arguments->add_change(rules, name, help);
    command.callback([arguments, run] { run(*arguments); });
    command.add_option("--if-revision", arguments->if_revision,
                       "Refuse unless the table is still at this revision");
    return command;
  };
  const auto add_file = [&](CLI::App& command) {
    command
        .add_option("FILE", arguments->file,
                    "Lines of [NUMBER] RULE [action A] [version V], or - for standard input")
        ->required();
    command.add_option("--step", arguments->step, "Number the rules in steps, to leave room between them")
        ->capture_default_str();
  };
  CLI::App& command = add("load", "Make the table hold exactly the rules of a file, as one change", load);
  add_file(command);
  command.add_option("--rule-bytes", arguments->rule_bytes, "The size of each rule's block")
      ->check(CLI::Range(kMinRuleBytes, kMaxRuleBytes))
      ->capture_default_str();
  // An empty value must not stand for a load on every host.
  command
      .add_option_function<std::string>(
          "--stage", [arguments](const std::string& selector) { arguments->stage = selector; },
          fmt::format("Begin a rollout, in which only the selected hosts switch. {}", kSelectorHelp))
      ->type_name("SELECTOR");
  command.add_flag("--dry-run", arguments->dry_run, "Check the file and the room, and say what would change");
  command.add_flag("--allow-empty", arguments->allow_empty,
                   "Let a file with no rules, or only expired ones, empty the table");
  add("rollback", "Return to the table from before the last load", roll_back)
      .add_flag("--allow-empty", arguments->allow_empty,
                "Roll back even if that leaves the table with no rule");
  CLI::App& difference = arguments->add_query(rules, "diff",
                                              "Print the edits that would make the table equal to a file; "
                                              "exit with 1 if there are any, and with 2 on any failure");
  difference.callback([arguments] { diff(*arguments); });
  add_file(difference);
  difference.add_flag("--json", arguments->json,
                      "Print the edits and the revision that they start from as JSON");
}

}  // namespace gracetree::cli
