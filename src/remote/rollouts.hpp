// Between the values of rollouts and the API's messages.
#pragma once

#include "remote/convert.hpp"

namespace gracetree::remote {

inline v1::Side message_of(std::optional<classifier::Side> side) {
  return !side ? v1::NO_SIDE : side == classifier::Side::kStable ? v1::STABLE : v1::STAGED;
}
// Throws InputError.
std::optional<classifier::Side> value_of(v1::Side side);

void fill(v1::RolloutStep& out, const service::RolloutStep& step);
// Throws InputError.
service::RolloutStep value_of(const v1::RolloutStep& step);

void fill(v1::Rollout& out, const classifier::RolloutStatus& status);
classifier::RolloutStatus value_of(const v1::Rollout& rollout);

}  // namespace gracetree::remote
