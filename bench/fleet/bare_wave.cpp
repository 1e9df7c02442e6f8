#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "baselines.hpp"
#include "batch.hpp"
#include "harness/fleet/layout.hpp"
#include "harness/fleet/link.hpp"

namespace gracetree::bench {
namespace {

constexpr std::size_t kUpdateBytes = 24;  // a replacement, when half of them change the match

using namespace fleet;

// Seat 0 is the first coordinator, and seat h + 1 is host h. Down: a wave's number, then its payload. Up: the
// newest wave that the whole subtree has seen, which is 0 once it is connected.
class WaveNode final : public Node {
 public:
  explicit WaveNode(NodeSetting setting) : setting_(std::move(setting)), follower_(setting_) {}

  void run() override {
    const auto keep_running = asio::make_work_guard(io_);
    if (setting_.member == 0 || !setting_.workload.machine.is_coordinator(setting_.member)) {
      take_seat(setting_.member == 0 ? 0 : setting_.workload.machine.host_of_member(setting_.member) + 1);
    } else {
      follower_.join();
    }
    io_.run();
  }

  [[nodiscard]] cluster::NodeStatus status() const override { return follower_.status(); }

 private:
  struct Child {
    std::shared_ptr<Link> link;
    std::optional<std::uint64_t> seen;
  };

  [[nodiscard]] Address address_of(std::uint64_t seat) const {
    const auto& member =
        setting_.config.members[seat == 0 ? 0 : setting_.workload.machine.member_of_host(seat - 1)];
    return {member.address, member.port};
  }

  void take_seat(std::uint64_t seat) {
    const std::uint64_t fanout = setting_.config.tree_fanout();
    const std::uint64_t hosts = setting_.workload.machine.hosts;
    expected_children_ = std::min(fanout, hosts - std::min(hosts, seat * fanout));
    listener_.emplace(io_, address_of(seat), nullptr,
                      LinkHandlers{.opened = [this](const auto& link) { children_[link.get()].link = link; },
                                   .frame =
                                       [this](Link& link, std::string_view frame) {
                                         follower_.count(1, frame.size());
                                         children_[&link].seen = take_number<std::uint64_t>(frame);
                                         report();
                                       }});
    if (seat == 0) return;
    parent_.emplace(io_, address_of((seat - 1) / fanout), nullptr,
                    LinkHandlers{.opened = [this](const auto&) { report(); },
                                 .frame =
                                     [this](Link&, std::string_view frame) {
                                       follower_.count(1, frame.size());
                                       pass_down(frame);
                                     }});
  }

  void pass_down(std::string_view frame) {
    for (const auto& [key, child] : children_) send(*child.link, frame);
    follower_.count(children_.size(), children_.size() * frame.size());
    follower_.apply(1, {});
    newest_ = take_number<std::uint64_t>(frame);
    report();
  }

  void report() {
    if (children_.size() < expected_children_ || (parent_ && !parent_->connected())) return;
    std::optional<std::uint64_t> least = newest_;
    for (const auto& [key, child] : children_) least = std::min(least, child.seen);
    if (least <= reported_) return;
    reported_ = least;
    follower_.join();
    if (parent_) {
      std::string frame;
      append_number(frame, least.value_or(0));
      parent_->send(frame);
      follower_.count(1, frame.size());
      return;
    }
    for (; newest_ - started_.size() < least; started_.pop_front()) setting_.wave_returned(started_.front());
    if (!ticker_) ticker_.emplace(io_, batch_period(setting_.config), [this] { start_wave(); });
  }

  void start_wave() {
    double rate = 0;
    for (const auto& phase : setting_.workload.phases) rate = std::max(rate, phase.replaces_per_second);
    const double updates = rate * workload::seconds(batch_period(setting_.config));
    std::string frame;
    append_number(frame, newest_ + 1);
    frame.append(static_cast<std::size_t>(updates) * kUpdateBytes, 'u');
    started_.push_back(std::chrono::steady_clock::now());
    pass_down(frame);
  }

  NodeSetting setting_;
  Follower follower_;
  asio::io_context io_{1};
  std::optional<Listener> listener_;
  std::optional<Dialer> parent_;
  std::optional<Ticker> ticker_;
  std::map<Link*, Child> children_;
  std::uint64_t expected_children_ = 0;
  std::uint64_t newest_ = 0;
  std::optional<std::uint64_t> reported_;
  std::deque<std::chrono::steady_clock::time_point> started_;  // of the waves that are still out
};

class BareWave final : public Fabric {
 public:
  [[nodiscard]] std::string name() const override { return "bare-wave"; }
  [[nodiscard]] std::unique_ptr<Node> node(NodeSetting setting) const override {
    return std::make_unique<WaveNode>(std::move(setting));
  }
  [[nodiscard]] std::unique_ptr<Gateway> gateway(const cluster::Config&, MemberIndex) const override {
    throw std::logic_error("the bare wave has no writers");
  }
  [[nodiscard]] bool applies_updates() const override { return false; }
  void check(const workload::Workload& workload) const override { require_plain_load(workload, name()); }
};

}  // namespace

const Fabric& bare_wave() {
  static const BareWave fabric;
  return fabric;
}

}  // namespace gracetree::bench
