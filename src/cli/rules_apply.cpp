// gracetree rules apply: streams changes, and prints their verdicts in order.
#include <fmt/format.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <iostream>
#include <memory>

#include "classifier/text/change_stream.hpp"
#include "classifier/text/input.hpp"
#include "cli/command.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

// Changes without a verdict. The agent holds them back, in order, while the cluster has no room.
constexpr std::size_t kWindow = 16 * 1024;
// Their edits, of under 64 bytes each; one with details counts as several. The client refuses at once what
// would leave over 32 MiB unanswered.
constexpr std::size_t kEditsInWindow = 256 * 1024;

// The verdicts that are not yet printed. One thread adds places, any fills them, and one prints.
class Verdicts {
 public:
  // Waits while the window is full. Throws if printing has failed.
  std::uint64_t add(std::size_t edits) {
    std::unique_lock lock(mutex_);
    has_room_.wait(lock,
                   [this] { return (waiting_.size() < kWindow && edits_ < kEditsInWindow) || closed_; });
    if (closed_) throw std::runtime_error("cannot write the output");
    waiting_.push_back({.edits = edits});
    edits_ += edits;
    return first_ + waiting_.size() - 1;
  }

  void fill(std::uint64_t place, ChangeReceipt receipt) {
    const std::lock_guard lock(mutex_);
    waiting_[place - first_].receipt = std::move(receipt);
    if (place == first_) has_verdict_.notify_one();
  }

  // No more will be added.
  void close() {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    has_verdict_.notify_one();
    has_room_.notify_one();
  }

  // The verdicts that are next in order. Empty once all are taken.
  std::vector<ChangeReceipt> take() {
    std::unique_lock lock(mutex_);
    has_verdict_.wait(lock,
                      [this] { return waiting_.empty() ? closed_ : waiting_.front().receipt.has_value(); });
    std::vector<ChangeReceipt> ready;
    for (; !waiting_.empty() && waiting_.front().receipt; waiting_.pop_front(), ++first_) {
      ready.push_back(std::move(*waiting_.front().receipt));
      edits_ -= waiting_.front().edits;
    }
    has_room_.notify_one();
    return ready;
  }

 private:
  struct Place {
    std::size_t edits = 0;
    std::optional<ChangeReceipt> receipt;
  };

  std::mutex mutex_;
  std::condition_variable has_room_;
  std::condition_variable has_verdict_;
  std::deque<Place> waiting_;
  std::size_t edits_ = 0;
  std::uint64_t first_ = 0;
  bool closed_ = false;
};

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
  if (why == Rejection::kExists || why == Rejection::kAbsent || why == Rejection::kAmbiguous) {
    receipt.reason = fmt::format("edit {}: {}", receipt.edit + 1, receipt.reason);
  }
  return receipt;
}

void submit(RulesSession& session, Verdicts& verdicts, const StreamedChange& change) {
  RuleClient& client = session.client();
  std::size_t edits = change.edits.size();
  for (const RuleEdit& edit : change.edits) edits += edit.details ? edit.details->size() / 32 : 0;
  const std::uint64_t place = verdicts.add(edits);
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
    for_each_change(text.blocks(), [&](const StreamedChange& change) { submit(session, verdicts, change); });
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
