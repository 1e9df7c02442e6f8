#include "cluster/protocol/coordinator/feature_gate.hpp"

namespace gracetree::protocol {

std::optional<Raise> raise_after(const RollCall& roll, const Ledger& ledger,
                                 const Coordinators& coordinators) {
  for (const Address coordinator : coordinators.all()) {
    if (!roll.contains(coordinator)) return std::nullopt;
  }
  for (const Member& member : ledger.members()) {
    const auto answer = roll.find(member.identity.address);
    if (answer == roll.end() ||
        answer->second != std::pair(member.identity.incarnation, member.identity.session))
      return std::nullopt;
  }
  const Raise raise{kNewestFeatureLevel, ledger.members_changed_at()};
  return ledger.accepts(raise) ? std::optional(raise) : std::nullopt;
}

void set_feature_level(BatchBody& batch, const Ledger& ledger, const Config& config) {
  std::vector<Control>& controls = batch.controls;
  if (ledger.point().batches == 0) controls.insert(controls.begin(), Raise{config.first_feature_level});

  const bool has_join =
      std::ranges::any_of(controls, [](const Control& each) { return std::holds_alternative<Join>(each); });
  const bool awaits_answers = has_join && ledger.point().batches != 0;
  const auto is_raise = [](const Control& each) { return std::holds_alternative<Raise>(each); };
  std::erase_if(controls, [&](const Control& each) {
    return is_raise(each) && (awaits_answers || !ledger.accepts(each));
  });
  // In front, nothing else in the batch can change what the ledger makes of it.
  std::stable_partition(controls.begin(), controls.end(), is_raise);

  const Raise* raise = controls.empty() ? nullptr : std::get_if<Raise>(&controls.front());
  batch.feature_level = raise != nullptr ? raise->level : ledger.feature_level();
  for (Control& control : controls) {
    if (auto* stage = std::get_if<Stage>(&control)) stage->feature_level = batch.feature_level;
  }
}

}  // namespace gracetree::protocol
