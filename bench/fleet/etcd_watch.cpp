#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>

#include "baselines.hpp"
#include "batching_gateway.hpp"
#include "cluster/io/address.hpp"
#include "cluster/io/child.hpp"
#include "etcd_grpc.hpp"
#include "harness/fleet/layout.hpp"
#include "harness/runner/child_process.hpp"

namespace gracetree::bench {
namespace {

using namespace fleet;

// Hosts watch the keys that start with 'd'. The first coordinator watches those that start with 'a'.
constexpr std::string_view kBatchKey = "d-batch";
constexpr std::string_view kFreedKey = "d-freed";

std::uint64_t first_position(std::uint64_t revision) { return revision << 16; }

std::string url(const cluster::Member& member, std::uint16_t port) {
  return fmt::format("http://{}:{}", member.address, port);
}

std::vector<std::string> etcd_command(const cluster::Config& config, MemberIndex member) {
  std::vector<std::string> peers;
  for (MemberIndex peer = 0; peer < workload::kEtcdCoordinators; ++peer) {
    const cluster::Member& other = config.members[peer];
    peers.push_back(other.name + "=" + url(other, other.etcd_peer_port));
  }
  const cluster::Member& self = config.members[member];
  const auto listen = cluster::listen_address(self.address);
  const std::string bind =
      "http://" + (listen.is_v6() ? "[" + listen.to_string() + "]" : listen.to_string()) + ":";
  return {cluster::find_program(config.etcd_program),
          "--name=" + self.name,
          "--data-dir=" + (config.directory_of(member) / "etcd-watch").string(),
          "--listen-client-urls=" + bind + std::to_string(self.etcd_client_port),
          "--advertise-client-urls=" + url(self, self.etcd_client_port),
          "--listen-peer-urls=" + bind + std::to_string(self.etcd_peer_port),
          "--initial-advertise-peer-urls=" + url(self, self.etcd_peer_port),
          fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
          "--quota-backend-bytes=4000000000",
          "--election-timeout=5000",
          "--logger=zap",
          "--log-level=error"};
}

// Keeps one key at the newest of a rising number, with one put at a time.
class Publisher {
 public:
  Publisher(const NodeSetting& setting, std::string key, Follower& counts)
      : thread_([this, &setting, &counts, key = std::move(key)] {
          EtcdConnection etcd(setting.config, setting.member);
          for (std::uint64_t published = 0;; newest_.wait(published)) {
            const auto next = std::chrono::steady_clock::now() + batch_period(setting.config);
            std::string value;
            append_number(value, published = newest_);
            etcd.put(key, value);
            counts.count(2, value.size());
            std::this_thread::sleep_until(next);
          }
        }) {}

  void raise(std::uint64_t number) {
    if (newest_.exchange(number) != number) newest_.notify_one();
  }

 private:
  std::atomic<std::uint64_t> newest_ = 0;
  std::thread thread_;  // runs until the process is killed
};

class EtcdNode final : public Node {
 public:
  explicit EtcdNode(NodeSetting setting) : setting_(std::move(setting)), follower_(setting_) {}

  void run() override {
    if (!setting_.workload.machine.is_coordinator(setting_.member)) follow();
    const workload::ChildProcess etcd(etcd_command(setting_.config, setting_.member), {});
    etcd_pid_ = etcd.pid();
    if (setting_.member == 0) gather();
    follower_.join();
    workload::sleep_until(workload::kNever);
  }

  [[nodiscard]] cluster::NodeStatus status() const override {
    cluster::NodeStatus status = follower_.status();
    status.etcd_pid = etcd_pid_;
    return status;
  }

 private:
  [[noreturn]] void follow() {
    Publisher passed(setting_, fmt::format("a{}", setting_.member), follower_);
    EtcdConnection(setting_.config, setting_.member).watch('d', [&](auto events) {
      follower_.join();
      follower_.count(1, 0);
      std::optional<std::uint64_t> applied;
      for (EtcdConnection::Event event : events) {
        follower_.count(0, event.value.size());
        if (event.key == kFreedKey) {
          follower_.release(take_number<std::uint64_t>(event.value));
        } else {
          applied = follower_.apply(first_position(event.revision), event.value);
        }
      }
      if (!applied) return;
      follower_.wait_for_readers();
      passed.raise(*applied);
    });
  }

  [[noreturn]] void gather() {
    Publisher freed(setting_, std::string(kFreedKey), follower_);
    std::map<std::string, std::uint64_t> passed;
    EtcdConnection(setting_.config, 0).watch('a', [&](auto events) {
      follower_.count(1, 0);
      for (EtcdConnection::Event event : events) {
        passed[std::string(event.key)] = take_number<std::uint64_t>(event.value);
      }
      if (passed.size() < setting_.workload.machine.hosts) return;
      follower_.join();
      freed.raise(std::ranges::min_element(passed, {}, [](const auto& host) { return host.second; })->second);
    });
  }

  NodeSetting setting_;
  Follower follower_;
  std::atomic<int> etcd_pid_ = 0;
};

class EtcdWatch final : public Fabric {
 public:
  [[nodiscard]] std::string name() const override { return "etcd-watch"; }
  [[nodiscard]] std::unique_ptr<Node> node(NodeSetting setting) const override {
    return std::make_unique<EtcdNode>(std::move(setting));
  }
  [[nodiscard]] std::unique_ptr<Gateway> gateway(const cluster::Config& config,
                                                 MemberIndex member) const override {
    return std::make_unique<BatchingGateway>(
        batch_period(config),
        [etcd = std::make_shared<EtcdConnection>(config, member)](const auto& batch, auto) {
          return first_position(etcd->put(kBatchKey, batch));
        });
  }
  void check(const workload::Workload& workload) const override { require_plain_load(workload, name()); }
};

}  // namespace

const Fabric& etcd_watch() {
  static const EtcdWatch fabric;
  return fabric;
}

}  // namespace gracetree::bench
