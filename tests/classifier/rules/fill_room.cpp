// fill_room SEED STEPS: the client of fill_room.py. It makes random edits, loads and rollbacks that keep the
// table of the default cluster near its room, at times behind a stalled reader. Each must be refused or
// applied, and the host's rules must then be what the receipts imply. It uses only the public headers.
#include <algorithm>
#include <array>
#include <cstdio>
#include <future>
#include <gracetree/classifier.hpp>
#include <latch>
#include <map>
#include <random>
#include <thread>

namespace {

using namespace gracetree;
using namespace gracetree::classifier;
using namespace std::chrono_literals;

constexpr auto kHang = 20s;  // Only ends a run that has failed.

[[noreturn]] void fail(const std::string& what) {
  std::printf("%s\n", what.c_str());
  std::fflush(stdout);
  std::_Exit(1);
}

Match match_of(std::uint32_t address) { return {.source = address, .source_length = 32}; }

class StalledReader {
 public:
  explicit StalledReader(const Domain& domain)
      : thread_([this, domain] {
          Processor processor(domain, "stalled");
          const Guard guard(processor);
          entered_.count_down();
          done_.wait();
        }) {
    entered_.wait();
  }
  ~StalledReader() { done_.count_down(); }
  StalledReader(const StalledReader&) = delete;
  StalledReader& operator=(const StalledReader&) = delete;

 private:
  std::latch entered_{1}, done_{1};
  std::jthread thread_;
};

class History {
 public:
  explicit History(std::uint64_t seed) : random_(seed), uses_emergencies_(seed >= 1000) {
    constexpr std::array kSizes{64U, 256U, 1024U, 3000U, 10'000U, 40'000U, 100'000U, 300'000U, 700'000U};
    sizes_.resize(1 + below(6));
    std::ranges::generate(sizes_, [&] { return kSizes[below(kSizes.size())]; });
  }

  void step() {
    if (below(stalled_ ? 25 : 12) == 0)
      stalled_ ? end_stall() : void(stalled_.emplace(client_.table().domain()));
    const std::uint64_t kind = below(20);
    kind == 0 ? roll_back() : kind < 4 ? load() : edit();
    // In order of revision, since edits race loads.
    for (const auto& [revision, effect] : std::exchange(effects_, {})) {
      if (revision != ++revision_) fail("no receipt gave revision " + std::to_string(revision_));
      effect();
    }
  }

  void finish() {
    end_stall();
    const RuleClient::Listing listing = client_.list();
    const auto same = [](const Rule& rule, const Rules::value_type& wanted) {
      return rule.key.number == wanted.first && rule.action == wanted.second.action;
    };
    if (listing.revision != revision_ || !std::ranges::equal(listing.rules, rules_, same))
      fail("the rules are not what the receipts imply");
    std::printf("applied=%lu no_room=%u held=%u loads=%u stalled=%u waited=%u\n", revision_, no_room_, held_,
                loads_, applied_in_stall_, waited_);
  }

 private:
  struct Kept {
    std::uint32_t action, bytes;
  };
  using Rules = std::map<std::uint32_t, Kept>;  // by number

  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }
  std::uint32_t any_size() { return sizes_[below(sizes_.size())]; }

  void end_stall() {
    stalled_.reset();
    if (!client_.cluster().synchronize()) fail("no grace period ends");
  }

  // A load may wait for old tables to be freed, and a change for the grace period in which a host gathers its
  // rules. So the stall ends for a call that waits.
  void await(std::future<ChangeReceipt> answer, const std::string& what, std::function<void()> effect) {
    if (stalled_ && answer.wait_for(500ms) != std::future_status::ready) {
      stalled_.reset();
      ++waited_;
    }
    if (answer.wait_for(kHang) != std::future_status::ready) fail(what + " is neither refused nor applied");
    const ChangeReceipt receipt = answer.get();
    if (receipt.effect == Effect::kUnknown) fail(what + " has no verdict: " + receipt.reason);
    if (receipt) effects_.emplace(receipt.revision, std::move(effect));
    applied_in_stall_ += receipt && stalled_ ? 1 : 0;
    no_room_ += receipt.rejection == Rejection::kNoRoom ? 1 : 0;
    held_ += receipt.outcome == cluster::Outcome::kRetiredLimit ? 1 : 0;
  }

  // Insertions, erasures, or replacements that keep all but the action, or change the size or the match.
  std::vector<RuleEdit> draw_edits() {
    const std::uint32_t bytes = any_size();
    const std::uint64_t most = config_.retired_limit_bytes / (1 + below(4)) / Domain::rounded_bytes(bytes);
    const std::uint64_t count = 1 + below(std::clamp<std::uint64_t>(2 * most, 1, 2 * kMaxEditsInRecord)) / 2;
    std::vector<std::uint32_t> numbers;
    for (const auto& [number, kept] : rules_) {
      if (kept.bytes == bytes) numbers.push_back(number);
    }
    const std::uint64_t kind = numbers.empty() ? 0 : below(9);
    const std::uint32_t next_size = std::min(any_size(), 2 * bytes);
    std::vector<RuleEdit> edits;
    while (edits.size() < count && (kind < 4 || !numbers.empty())) {
      RuleEdit& edit = edits.emplace_back(RuleEdit{.action = static_cast<std::uint32_t>(random_())});
      if (kind < 4) {
        edit = {Operation::kInsert, ++last_number_, match_of(last_number_), edit.action, {}, bytes};
        continue;
      }
      std::swap(numbers[below(numbers.size())], numbers.back());
      edit.number = numbers.back();
      if (kind == 4) numbers.pop_back(), edit = {Operation::kErase, edit.number};
      if (kind == 5) edit.bytes = next_size;
      if (kind == 6) edit.match = match_of(++last_number_);
    }
    return edits;
  }

  void edit() {
    const std::vector<RuleEdit> edits = draw_edits();
    const ChangeOptions options{.emergency = uses_emergencies_ && below(2) == 0};
    await(std::async(std::launch::async, [&] { return client_.submit(edits, options); }), "a change",
          [this, edits] {
            for (const RuleEdit& edit : edits) {
              Kept& kept = rules_[edit.number];
              kept = {edit.action.value_or(kept.action), edit.bytes.value_or(kept.bytes)};
              if (edit.operation == Operation::kErase) rules_.erase(edit.number);
            }
          });
  }

  // Its size is about what the room has left, or a part of that.
  void load() {
    const TableStatus status = table_status(client_.table().domain(), config_).value_or(TableStatus{});
    const std::uint64_t left = status.room_bytes - std::min(status.room_bytes, status.used_bytes);
    const std::uint32_t bytes = any_size();
    const std::uint64_t count =
        (left + below(4 << 20)) / (1 + below(2)) / (Domain::rounded_bytes(bytes) + 96);
    std::vector<RuleLine> lines;
    Rules next;
    while (lines.size() < count) {
      const std::uint32_t number = ++last_number_;
      lines.push_back({{number, match_of(number)}, number});
      next[number] = {number, bytes};
    }
    switch_while_editing([&] { return client_.load(lines, {.rule_bytes = bytes}); }, "a load",
                         [this, next] {
                           before_load_ = std::exchange(rules_, next);
                           ++loads_;
                         });
  }

  void roll_back() {
    switch_while_editing([&] { return client_.roll_back({.allow_empty = true}); }, "a rollback",
                         [this] { rules_ = before_load_; });
  }

  void switch_while_editing(const std::function<ChangeReceipt()>& call, const std::string& what,
                            std::function<void()> effect) {
    auto answer = std::async(std::launch::async, call);
    for (std::uint64_t edits = below(2) * below(6); edits > 0; --edits) edit();
    await(std::move(answer), what, std::move(effect));
  }

  const cluster::Config config_ = cluster::Config::load(cluster::default_cluster_file());
  RuleClient client_{config_, config_.index_of("host0"), {.timeout = 2 * kHang}};
  std::mt19937_64 random_;
  const bool uses_emergencies_;  // for half of the changes, which so take the table past its room
  std::vector<std::uint32_t> sizes_;
  std::optional<StalledReader> stalled_;
  std::map<std::uint64_t, std::function<void()>> effects_;  // of the step's changes, by revision
  Rules rules_, before_load_;
  std::uint64_t revision_ = 0;
  std::uint32_t last_number_ = 0;
  unsigned no_room_ = 0, held_ = 0, loads_ = 0, applied_in_stall_ = 0, waited_ = 0;
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 3) fail("usage: fill_room SEED STEPS");
  History history(std::stoull(argv[1]));
  for (int steps = std::stoi(argv[2]); steps > 0; --steps) history.step();
  history.finish();
} catch (const std::exception& error) {
  fail(error.what());
}
