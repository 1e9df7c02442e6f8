#include "harness/fleet/fabric.hpp"

namespace gracetree::fleet {
namespace {

class AgentNode final : public Node {
 public:
  explicit AgentNode(NodeSetting setting)
      : agent_(setting.config, setting.member, setting.domain, setting.replica, std::move(setting.options)),
        config_(setting.config),
        member_(setting.member) {}
  void run() override { agent_.run(); }
  [[nodiscard]] cluster::NodeStatus status() const override { return agent_.status(); }
  [[nodiscard]] cluster::RootTimes stage_times() override {
    try {
      return cluster::Client(config_, member_, {.timeout = std::chrono::milliseconds(200)})
          .status()
          .mean_times;
    } catch (const cluster::Error&) {
      return {};
    }
  }

 private:
  cluster::Agent agent_;
  const cluster::Config& config_;
  cluster::MemberIndex member_;
};

class ClientGateway final : public Gateway {
 public:
  ClientGateway(const cluster::Config& config, cluster::MemberIndex member)
      : client_(config, member, {.max_in_flight = kMaxInFlight}) {}
  void submit(const classifier::RuleEdit& edit, Answered answered) override {
    client_.submit({&edit, 1}, std::move(answered));
  }
  void synchronize(cluster::Urgency urgency, cluster::Client::Done done) override {
    client_.cluster().synchronize(urgency, std::move(done));
  }
  void when_in_force(cluster::Position position, const cluster::Client::Done& done) override {
    client_.cluster().when_in_force(position, done);
  }
  void when_healthy(cluster::Position position, const cluster::Client::Done& done) override {
    client_.cluster().when_healthy(position, done);
  }

 private:
  static constexpr std::size_t kMaxInFlight = std::size_t{1} << 18;
  classifier::RuleClient client_;
};

class GracetreeFabric final : public Fabric {
 public:
  [[nodiscard]] std::string name() const override { return "gracetree"; }
  [[nodiscard]] std::unique_ptr<Node> node(NodeSetting setting) const override {
    return std::make_unique<AgentNode>(std::move(setting));
  }
  [[nodiscard]] std::unique_ptr<Gateway> gateway(const cluster::Config& config,
                                                 cluster::MemberIndex member) const override {
    return std::make_unique<ClientGateway>(config, member);
  }
};

}  // namespace

const Fabric& gracetree_fabric() {
  static const GracetreeFabric fabric;
  return fabric;
}

}  // namespace gracetree::fleet
