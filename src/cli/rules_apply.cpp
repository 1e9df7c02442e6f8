// gracetree rules apply: streams changes, and prints their verdicts in order.
#include <fmt/format.h>

#include <future>
#include <iostream>
#include <memory>

#include "classifier/text/change_stream.hpp"
#include "classifier/text/input.hpp"
#include "cli/command.hpp"
#include "cli/rules_session.hpp"
#include "service/receipt_queue.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

using Verdicts = service::ReceiptQueue;

std::string refusal_line(std::string_view reason) {
  constexpr std::string_view kSaidAlready = "refused: ";
  return fmt::format("refused {}\n",
                     reason.substr(reason.starts_with(kSaidAlready) ? kSaidAlready.size() : 0));
}

// Returns whether every change was applied, and was in force in time if that is asked for.
bool print_verdicts(Verdicts& verdicts, RulesSession& session) {
  bool all_ok = true;
  bool named_holders = false;
  for (std::vector<ChangeReceipt> ready; !(ready = verdicts.take()).empty();) {
    cluster::Position ok_through{};
    for (const ChangeReceipt& receipt : ready) ok_through = receipt ? receipt.position : ok_through;
    try {
      if (ok_through != cluster::Position{}) session.wait_if_asked(ok_through);
    } catch (const Broken& late) {
      std::cerr << fmt::format("gracetree: {}\n", late.what());
      ok_through = session.awaited_through();
    }
    std::string text;
    for (const ChangeReceipt& receipt : ready) {
      const bool ok = receipt && receipt.position <= ok_through;
      if (receipt) {
        text.append(ok ? "ok " : "accepted ").append(fmt::format_int(receipt.revision).c_str()) += '\n';
      } else {
        text += receipt.effect == Effect::kUnknown ? "unknown\n" : refusal_line(receipt.reason);
      }
      all_ok = all_ok && ok;
      if (!named_holders && RulesSession::is_at_a_cap(receipt)) {
        named_holders = true;
        std::cerr << session.holders_line();
      }
    }
    write_output(text);
  }
  return all_ok;
}

ChangeReceipt naming_edit(ChangeReceipt receipt) {
  const Rejection why = receipt.rejection;
  if (why == Rejection::kExists || why == Rejection::kAbsent || why == Rejection::kAmbiguous ||
      why == Rejection::kChanged || why == Rejection::kTooOld) {
    receipt.reason = fmt::format("edit {}: {}", receipt.edit + 1, receipt.reason);
  }
  return receipt;
}

void submit(RulesSession& session, Verdicts& verdicts, const StreamedChange& change) {
  service::Service& client = session.service();
  const std::uint64_t place = verdicts.add(change.edits);
  if (!change.fault.empty())
    return verdicts.fill(place, {.effect = Effect::kRefused, .reason = change.fault});
  if (change.edits.size() <= 1) {
    client.submit(
        change.edits, [&verdicts, place](const ChangeReceipt& receipt) { verdicts.fill(place, receipt); },
        session.edit_options());
  } else {
    client.submit(
        change.edits,
        [&verdicts, place](const ChangeReceipt& receipt) { verdicts.fill(place, naming_edit(receipt)); },
        session.edit_options());
  }
}

// An edit that states a revision of its own keeps it.
StreamedChange with_condition(StreamedChange change, std::uint64_t revision) {
  for (RuleEdit& edit : change.edits) edit.if_unchanged_since = edit.if_unchanged_since.value_or(revision);
  return change;
}

void apply_file(const RulesOptions& options, const std::string& file) {
  Verdicts verdicts;  // outlives the client, which fills it
  RulesSession session(options);
  TextFile text(file, "a list of edits");
  std::future<bool> printed = std::async(std::launch::async, [&] {
    try {
      return print_verdicts(verdicts, session);
    } catch (...) {
      verdicts.close();
      throw;
    }
  });
  try {
    for_each_change(text.blocks(), [&](const StreamedChange& change) {
      if (!options.if_unchanged_since) return submit(session, verdicts, change);
      submit(session, verdicts, with_condition(change, *options.if_unchanged_since));
    });
  } catch (...) {
    verdicts.close();
    printed.get();
    throw;
  }
  verdicts.close();
  if (!printed.get()) throw CLI::RuntimeError(kExitBroken);
}

}  // namespace

void add_rules_apply_command(CLI::App& rules) {
  const auto options = std::make_shared<RulesOptions>();
  const auto file = std::make_shared<std::string>();
  CLI::App& command = options->add_edit(rules, "apply", "Stream edits, and print a verdict for each change");
  command
      .add_option("FILE", *file,
                  "Lines of insert, replace, delete, begin and commit, or - for standard input")
      ->required();
  command.callback([options, file] { apply_file(*options, *file); });
}

}  // namespace gracetree::cli
