// Four workers count packets by flow in one map, which grows under them. Then the small flows are dropped.
#include <cstdio>
#include <gracetree/map.hpp>
#include <thread>
#include <vector>

struct FlowKey {
  std::uint32_t source, destination;
  std::uint16_t source_port, destination_port;
  std::uint32_t protocol;
};

struct Flow {
  std::uint64_t packets;
};

int main() {
  constexpr std::uint32_t kWorkers = 4;
  constexpr std::uint32_t kFlows = 10'000;
  const auto domain = gracetree::Domain::anonymous();
  const gracetree::Map<FlowKey, Flow> flows(domain, "flows");

  std::vector<std::jthread> workers;
  for (std::uint32_t worker = 0; worker < kWorkers; ++worker) {
    workers.emplace_back([&, worker] {
      gracetree::Processor self(domain, "worker");
      const auto count_packet = [](const Flow* old, Flow& fresh) {
        fresh.packets = old != nullptr ? old->packets + 1 : 1;
        return gracetree::MapEdit::set;
      };
      // Every worker sees the even flows, and only the first sees the odd ones.
      for (std::uint32_t source = 0; source < kFlows; source += worker == 0 ? 1 : 2) {
        if (flows.update(self, {source, 1, 5000, 80, 6}, count_packet) != gracetree::Status::ok) return;
      }
    });
  }
  workers.clear();

  gracetree::Processor self(domain, "ageing");
  flows.for_each(self, [&](const FlowKey& key, const Flow& flow) {
    if (flow.packets < kWorkers) static_cast<void>(flows.erase(self, key));
  });
  std::printf("%zu of %u flows are left\n", flows.size(self), kFlows);
  return flows.size(self) == kFlows / 2 ? 0 : 1;
}
