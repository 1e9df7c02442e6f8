// What the backup parents may cost while nothing fails.
#pragma once

#include <gtest/gtest.h>

#include <initializer_list>

#include "cluster/protocol/wire/messages.hpp"
#include "harness/sim/world.hpp"

namespace gracetree::sim {

/// At each rate of records, the backups add under a fifth to the other messages, and no host changes its
/// parent.
inline void expect_cheap_and_calm_backups(World& world, std::initializer_list<double> rates, Duration each) {
  std::size_t others = 0;
  std::size_t of_backups = 0;
  world.drops = [&](const Frame& frame) {
    const Message message = from_frame(frame);
    EXPECT_FALSE(std::holds_alternative<Attach>(message));
    ++(std::holds_alternative<HeadNews>(message) || std::holds_alternative<HeadRequest>(message) ? of_backups
                                                                                                 : others);
    return false;
  };
  for (const double rate : rates) {
    world.setup.records_per_second = rate;
    others = of_backups = 0;
    world.run_for(each);
    EXPECT_LT(5 * of_backups, others) << rate;
  }
  world.drops = nullptr;
}

}  // namespace gracetree::sim
