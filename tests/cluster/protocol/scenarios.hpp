// The set-ups and questions that the simulator's scenarios share.
#pragma once

#include "harness/sim/machine.hpp"
#include "harness/sim/store.hpp"

namespace gracetree::sim {

inline Setup small() {
  Setup setup{.hosts = 8, .writers = 2};
  setup.config.fanout = 2;
  setup.config.batch_interval = 10ms;
  return setup;
}

inline Setup with_small_log() {
  Setup setup = small();
  setup.config.checkpoint_bytes = 40'000;
  setup.config.log_limit = 300'000;
  setup.config.window_bytes = 10'000;
  setup.config.cache_bytes = 20'000;
  return setup;
}

inline std::vector<std::string> alerts_of(const World& world) {
  std::vector<std::string> texts;
  for (const TimedAlert& each : world.alerts) texts.push_back(each.alert.kind + " " + each.alert.name);
  return texts;
}

inline std::uint64_t refusals(World& world, Refusal refusal) {
  return world.host(0).writer().refused(refusal);
}

}  // namespace gracetree::sim
