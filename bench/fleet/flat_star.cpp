#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "baselines.hpp"
#include "batching_gateway.hpp"
#include "harness/fleet/layout.hpp"
#include "harness/fleet/link.hpp"

namespace gracetree::bench {
namespace {

using namespace fleet;

// To the root: kPassed and a position, or kSubmit, a count and a batch. To a writer: its first position.
// To a host: the position to free through, the batch's first position, and the batch.
enum class Upward : std::uint8_t { kPassed, kSubmit };

Address root_address(const cluster::Config& config) {
  return {config.members[0].address, config.members[0].port};
}

class StarNode final : public Node {
 public:
  StarNode(NodeSetting setting, bool broken)
      : setting_(std::move(setting)), follower_(setting_), broken_(broken) {}

  void run() override {
    const auto keep_running = asio::make_work_guard(io_);
    if (setting_.member == 0) {
      listener_.emplace(io_, root_address(setting_.config), nullptr,
                        LinkHandlers{.opened = [this](const auto& link) { links_.push_back(link); },
                                     .frame = [this](Link& link, auto frame) { hear_at_root(link, frame); }});
      ticker_.emplace(io_, batch_period(setting_.config), [this] { broadcast(); });
    } else if (setting_.workload.machine.is_coordinator(setting_.member)) {
      follower_.join();
    } else {
      root_.emplace(io_, root_address(setting_.config), nullptr,
                    LinkHandlers{.opened = [this](const auto&) { acknowledge(0); },
                                 .frame = [this](Link&, auto frame) { hear_at_host(frame); }});
    }
    io_.run();
  }

  [[nodiscard]] cluster::NodeStatus status() const override { return follower_.status(); }

 private:
  // More would only queue in the root's sockets.
  static constexpr std::size_t kMaxWaves = 3;
  static constexpr auto kBrokenLease = std::chrono::milliseconds(300);

  void acknowledge(std::uint64_t position) {
    std::string frame;
    append_number(frame, Upward::kPassed);
    append_number(frame, position);
    root_->send(frame);
    follower_.count(1, frame.size());
    follower_.join();
  }

  void hear_at_host(std::string_view frame) {
    follower_.count(1, frame.size());
    follower_.release(take_number<std::uint64_t>(frame));
    const auto first = take_number<std::uint64_t>(frame);
    if (frame.empty()) return;
    const std::uint64_t last = follower_.apply(first, frame);
    follower_.wait_for_readers();
    acknowledge(last);
  }

  void hear_at_root(Link& link, std::string_view frame) {
    follower_.count(1, frame.size());
    if (take_number<Upward>(frame) == Upward::kPassed) {
      last_heard_[&link] = std::chrono::steady_clock::now();
      passed_[&link] = take_number<std::uint64_t>(frame);
      if (passed_.size() == setting_.workload.machine.hosts) follower_.join();
      return;
    }
    std::string reply;
    append_number(reply, ordered_ + 1);
    send(link, reply);
    ordered_ += take_number<std::uint64_t>(frame);
    batch_ += frame;
  }

  void broadcast() {
    std::uint64_t least = sent_;
    const auto now = std::chrono::steady_clock::now();
    for (const auto& [link, position] : passed_) {
      if (!broken_ || now - last_heard_[link] < kBrokenLease) least = std::min(least, position);
    }
    while (!waves_.empty() && waves_.front() <= least) waves_.pop_front();
    if (waves_.size() >= kMaxWaves || (batch_.empty() && least == announced_)) return;

    std::string frame;
    append_number(frame, least);
    append_number(frame, sent_ + 1);
    frame += batch_;
    for (const auto& [link, position] : passed_) send(*link, frame);
    follower_.count(passed_.size(), passed_.size() * frame.size());
    follower_.apply(1, {});
    if (!batch_.empty()) waves_.push_back(ordered_);
    batch_.clear();
    sent_ = ordered_;
    announced_ = least;
  }

  NodeSetting setting_;
  Follower follower_;
  bool broken_;
  asio::io_context io_{1};
  std::optional<Dialer> root_;

  std::optional<Listener> listener_;
  std::optional<Ticker> ticker_;
  std::vector<std::shared_ptr<Link>> links_;
  std::map<Link*, std::uint64_t> passed_;
  std::map<Link*, std::chrono::steady_clock::time_point> last_heard_;
  std::deque<std::uint64_t> waves_;
  std::string batch_;
  std::uint64_t ordered_ = 0;
  std::uint64_t sent_ = 0;
  std::uint64_t announced_ = 0;
};

class RootCaller {
 public:
  explicit RootCaller(const cluster::Config& config)
      : root_(io_, root_address(config), nullptr, {.frame = [this](Link&, std::string_view frame) {
                reply_ = take_number<std::uint64_t>(frame);
              }}) {}

  std::uint64_t submit(const std::string& batch, std::uint64_t count) {
    while (!root_.connected()) io_.run_one();
    std::string frame;
    append_number(frame, Upward::kSubmit);
    append_number(frame, count);
    root_.send(frame + batch);
    for (reply_ = 0; reply_ == 0;) io_.run_one();
    return reply_;
  }

 private:
  asio::io_context io_{1};
  std::uint64_t reply_ = 0;
  Dialer root_;
};

class FlatStar final : public Fabric {
 public:
  explicit FlatStar(bool broken) : broken_(broken) {}

  [[nodiscard]] std::string name() const override { return broken_ ? "broken-star" : "flat-star"; }
  [[nodiscard]] std::unique_ptr<Node> node(NodeSetting setting) const override {
    return std::make_unique<StarNode>(std::move(setting), broken_);
  }
  [[nodiscard]] std::unique_ptr<Gateway> gateway(const cluster::Config& config, MemberIndex) const override {
    return std::make_unique<BatchingGateway>(
        batch_period(config) / 2, [root = std::make_shared<RootCaller>(config)](
                                      const auto& batch, auto count) { return root->submit(batch, count); });
  }
  void check(const workload::Workload& workload) const override {
    if (!broken_) require_plain_load(workload, name());
  }

 private:
  bool broken_;
};

}  // namespace

const Fabric& flat_star() {
  static const FlatStar fabric(false);
  return fabric;
}

const Fabric& broken_star() {
  static const FlatStar fabric(true);
  return fabric;
}

}  // namespace gracetree::bench
