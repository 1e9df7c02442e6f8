// What the clients that run a cluster's agent have in common.
#pragma once

#include <algorithm>
#include <gracetree/cluster.hpp>

#include "client.hpp"

namespace gracetree::audit {

// Members on different sides cannot reach each other, unless one is on every side. The director writes it.
using Sides = std::array<std::atomic<std::uint8_t>, 4096>;

inline bool anyone_cut_off(const Sides& sides) {
  return std::ranges::any_of(sides, [](const auto& side) { return side != 0; });
}

inline bool linked(const Sides& sides, cluster::MemberIndex one, cluster::MemberIndex other) {
  constexpr std::uint8_t kEverySide = 255;
  const std::uint8_t here = sides[one], there = sides[other];
  return here == there || here == kEverySide || there == kEverySide;
}

// Runs the agent until standard input closes, and records its states. `birth` names its replica.
void serve(Client& client, cluster::Agent& agent, Word birth, auto obey) {
  client.spawn([&](Word) { agent.run(); });
  client.spawn([&](Word) {
    for (std::string last; client.running(); sleep_us(20'000)) {
      const std::string state = agent.status().state;
      if (state != std::exchange(last, state)) client.record().note("state", 0, {Label{state}.word});
    }
  });
  client.record().note("ready", birth);
  for (Order order; order.read();) obey(order);
  agent.stop();
  client.stop();
}

}  // namespace gracetree::audit
