// gracetree rules apply: streams changes, and prints their verdicts in order.
#include <fmt/format.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <memory>

#include "classifier/input.hpp"
#include "cli/command.hpp"
#include "cli/rules_session.hpp"

namespace gracetree::cli {
namespace {

using namespace classifier;

// Changes without a verdict. The agent holds them back, in order, while the cluster has no room.
constexpr std::size_t kWindow = 16 * 1024;

// The verdicts that are not yet printed. One thread adds places, any fills them, and one prints.
class Verdicts {
 public:
  // Waits while the window is full. Throws if printing has failed.
  std::uint64_t add() {
    std::unique_lock lock(mutex_);
    has_room_.wait(lock, [this] { return waiting_.size() < kWindow || closed_; });
    if (closed_) throw std::runtime_error("cannot write the output");
    waiting_.emplace_back();
    return first_ + waiting_.size() - 1;
  }

  void fill(std::uint64_t place, ChangeReceipt receipt) {
    const std::lock_guard lock(mutex_);
    waiting_[place - first_] = std::move(receipt);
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
    has_verdict_.wait(lock, [this] { return waiting_.empty() ? closed_ : waiting_.front().has_value(); });
    std::vector<ChangeReceipt> ready;
    for (; !waiting_.empty() && waiting_.front(); waiting_.pop_front(), ++first_)
      ready.push_back(std::move(*waiting_.front()));
    has_room_.notify_one();
    return ready;
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_room_;
  std::condition_variable has_verdict_;
  std::deque<std::optional<ChangeReceipt>> waiting_;
  std::uint64_t first_ = 0;
  bool closed_ = false;
};

// Returns whether every change was applied, and was in force in time if that is asked for.
bool print_verdicts(Verdicts& verdicts, RulesSession& session) {
  bool all_ok = true;
  for (std::vector<ChangeReceipt> ready; !(ready = verdicts.take()).empty();) {
    std::string text;
    cluster::Position last{};
    for (const ChangeReceipt& receipt : ready) {
      if (receipt) {
        text.append("ok ").append(fmt::format_int(receipt.revision).c_str()) += '\n';
        last = receipt.position;
      } else {
        text +=
            receipt.effect == Effect::kUnknown ? "unknown\n" : fmt::format("refused {}\n", receipt.reason);
        all_ok = false;
      }
    }
    try {
      if (last != cluster::Position{}) session.wait_if_asked(last);
    } catch (const Broken& late) {
      fmt::print(stderr, "gracetree: {}\n", late.what());
      all_ok = false;
    }
    write_output(text);
  }
  return all_ok;
}

// Groups lines into changes. A change with a bad line is refused whole, and later changes go on.
class Changes {
 public:
  Changes(RuleClient& client, Verdicts& verdicts) : client_(client), verdicts_(verdicts) {}

  void read(std::string_view record, std::uint64_t line) {
    if (is_keyword(record, "commit")) {
      if (!begun_at_) spoil(line, "commit has no begin");
      return end();
    }
    // A misspelt `begin` must not let the edits after it take effect one by one.
    if ((record[record.find_first_not_of(" \t")] | ' ') == 'b') {
      finish();
      begun_at_ = line;
      if (is_keyword(record, "begin")) return;
    }
    try {
      const RuleEdit edit = parse_edit(record);
      if (edits_.size() == kMaxEditsInRecord) {
        throw InputError(fmt::format("a change has at most {} edits; use `rules load`", kMaxEditsInRecord));
      }
      edits_.push_back(edit);
    } catch (const InputError& error) {
      spoil(line, error.what());
    }
    if (!begun_at_) end();
  }

  // Refuses a change that is still open.
  void finish() {
    if (!begun_at_) return;
    spoil(*begun_at_, "begin has no commit");
    end();
  }

 private:
  void spoil(std::uint64_t line, std::string_view cause) {
    if (fault_.empty()) fault_ = fmt::format("line {}: {}", line, cause);
  }

  void end() {
    const std::uint64_t place = verdicts_.add();
    Verdicts& verdicts = verdicts_;
    if (!fault_.empty()) {
      verdicts.fill(place, {.effect = Effect::kRefused, .reason = std::exchange(fault_, {})});
    } else if (edits_.size() <= 1) {
      client_.submit(edits_,
                     [&verdicts, place](const ChangeReceipt& receipt) { verdicts.fill(place, receipt); });
    } else {
      client_.submit(edits_, [&verdicts, place](const ChangeReceipt& receipt) {
        verdicts.fill(place, naming_edit(receipt));
      });
    }
    edits_.clear();
    begun_at_.reset();
  }

  static ChangeReceipt naming_edit(ChangeReceipt receipt) {
    const Rejection why = receipt.rejection;
    if (why == Rejection::kExists || why == Rejection::kAbsent || why == Rejection::kAmbiguous) {
      receipt.reason = fmt::format("edit {}: {}", receipt.edit + 1, receipt.reason);
    }
    return receipt;
  }

  RuleClient& client_;
  Verdicts& verdicts_;
  std::optional<std::uint64_t> begun_at_;
  std::vector<RuleEdit> edits_;
  std::string fault_;
};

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
    Changes changes(session.client(), verdicts);
    for_each_record(text.blocks(),
                    [&](std::string_view record, std::uint64_t line) { changes.read(record, line); });
    changes.finish();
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
  CLI::App& command =
      options->add_change(rules, "apply", "Stream edits, and print a verdict for each change");
  command
      .add_option("FILE", *file,
                  "Lines of insert, replace, delete, begin and commit, or - for standard input")
      ->required();
  command.callback([options, file] { apply_file(*options, *file); });
}

}  // namespace gracetree::cli
