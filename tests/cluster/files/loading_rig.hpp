// A cluster whose replicas take files, and can be made to fail.
#pragma once

#include <queue>
#include <sstream>

#include "cluster/files/support.hpp"
#include "cluster/rig.hpp"

namespace gracetree::cluster {

/// A file's lines take the place of the list, unless its header is "reject". It checks the order of its
/// calls. A part other than 0 is the lines that start with its number.
class LoadingReplica : public ListReplica {
 public:
  static constexpr std::uint32_t kRejection = 7;

  Readiness stage(const StagedFile& file, std::istream& contents, std::stop_token stop) override {
    EXPECT_THAT(held_.exchange(file.load), testing::AnyOf(LoadId{}, file.load));
    ++stagings;
    while (holds_staging && !stop.stop_requested()) std::this_thread::sleep_for(1ms);
    std::ostringstream all;
    all << contents.rdbuf();
    staged_ = std::move(all).str();
    if (!stop.stop_requested()) {
      EXPECT_EQ(staged_.size(), file.bytes);
    }
    return short_of_room ? Readiness::kShortOfRoom : Readiness::kReady;
  }

  void discard(LoadId /*load*/) override { held_ = LoadId{}; }

  void snapshot_part(Part part, std::ostream& out) override {
    while (holds_image) std::this_thread::sleep_for(1ms);
    out << lines_of(part, true);
  }

  std::function<void(std::ostream&)> freeze() override {
    return [this, frozen = text()](std::ostream& out) {
      ++checkpoints_begun;
      while (holds_checkpoint) std::this_thread::sleep_for(1ms);
      out << frozen;
    };
  }

  /// Its lookout answers each waiting record "ping" with a record "pong". For a "loud ping", a record
  /// that changes nothing fills the root's run first.
  std::unique_ptr<Lookout> post_lookout(const StagedFile& /*file*/) override {
    struct Answering final : Lookout {
      void foresee(const Record& record) override {
        if (record.update == "loud ping") owed.push({std::string(1 << 20, '#')});
        if (record.update.ends_with("ping")) owed.push({"pong"});
      }
      std::optional<Proposal> propose(LogTime /*now*/) override {
        if (owed.empty()) return std::nullopt;
        Proposal next = std::move(owed.front());
        owed.pop();
        return next;
      }
      std::queue<Proposal> owed;
    };
    return std::make_unique<Answering>();
  }

  Verdict decide(const Record& record) override {
    while (blocks) std::this_thread::sleep_for(1ms);
    highest_gate = std::max(highest_gate.load(), record.gate());
    if (throws) throw Error("the heap is full");
    if (record.staged == nullptr) return ListReplica::decide(record);
    EXPECT_EQ(held_, record.staged->load);
    if (record.update == "reject") return {kRejection, staged_.size()};
    std::istringstream lines(lines_of(record.staged->part, false) + staged_);
    --restores;
    restore(lines);
    held_ = LoadId{};
    return {0, staged_.size()};
  }

  [[nodiscard]] bool holds_a_file() const { return held_ != LoadId{}; }
  [[nodiscard]] std::string text() {
    std::ostringstream out;
    snapshot(out);
    return std::move(out).str();
  }

  std::atomic<int> stagings{0};
  std::atomic<Position> highest_gate{};
  std::atomic<bool> holds_staging{false};
  std::atomic<int> checkpoints_begun{0};
  std::atomic<bool> holds_checkpoint{false};
  std::atomic<bool> holds_image{false};
  std::atomic<bool> short_of_room{false};
  std::atomic<bool> throws{false};
  std::atomic<bool> blocks{false};

 private:
  std::string lines_of(Part part, bool inside) {
    if (part == 0) return inside ? text() : "";
    std::istringstream all(text());
    std::string found;
    for (std::string line; std::getline(all, line);) {
      if (line.starts_with(std::to_string(part)) == inside) found += line + '\n';
    }
    return found;
  }

  std::atomic<LoadId> held_{};
  std::string staged_;
};

class LoadingRig : public Rig {
 public:
  explicit LoadingRig(std::size_t hosts, std::size_t coordinators = 3) : Rig(hosts, coordinators) {
    make_replica = [] { return std::make_unique<LoadingReplica>(); };
  }

  LoadingReplica& replica(MemberIndex member) {
    return static_cast<LoadingReplica&>(*(*this)[member].replica);
  }
  [[nodiscard]] MemberIndex members() const { return static_cast<MemberIndex>(config.members.size()); }

  LoadReceipt load(std::string contents, std::string_view header = {}, std::size_t host_number = 0) {
    return Loader(config, host(host_number)).load(writer_of(std::move(contents)), {header, 60s});
  }
  LoadReceipt roll_back() { return Loader(config, host(0)).roll_back({.timeout = 60s}); }
  void submit(std::string_view update) {
    ASSERT_TRUE(Client(config, host(0), {.timeout = 60s}).submit({.update = update}));
  }

  /// Whether every running member comes to hold exactly this.
  bool all_hold(const std::string& text) {
    return eventually([&] {
      for (MemberIndex member = 0; member < members(); ++member) {
        if ((*this)[member].agent && replica(member).text() != text) return false;
      }
      return true;
    });
  }

  /// Writes records that change nothing, until the log has been trimmed past all that came before. The
  /// cluster needs make_the_log_small().
  void trim() {
    Client client(config, host(0), {.timeout = 60s});
    const std::string filler(64 << 10, '#');
    for (std::size_t written = 0; written <= config.log_limit_bytes; written += filler.size())
      ASSERT_TRUE(eventually([&] { return bool(client.submit({.update = filler})); }));
  }
  void make_the_log_small() {
    config.log_limit_bytes = 4 << 20;
    config.checkpoint_bytes = 512 << 10;
  }

  void lose_power() {
    for (MemberIndex member = 0; member < members(); ++member) {
      if ((*this)[member].agent) (*this)[member].agent->stop();
    }
    for (MemberIndex member = 0; member < members(); ++member) lose_memory(member);
  }
  [[nodiscard]] std::vector<std::string> files_of(MemberIndex member) const {
    return list_directory(config.directory_of(member) / "files");
  }
};

}  // namespace gracetree::cluster
