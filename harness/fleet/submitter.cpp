#include "harness/fleet/submitter.hpp"

namespace gracetree::fleet {

Submitter::Submitter(const workload::Workload& workload, std::uint32_t source,
                     std::unique_ptr<Gateway> gateway, Answered answered)
    : workload_(workload),
      source_(source),
      serials_(workload),
      spec_(workload::TableSource(workload).spec()),
      answered_(std::move(answered)),
      gateway_(std::move(gateway)) {
  if (workload.table.generated()) generator_.emplace(spec_);
  for (const workload::Phase& phase : workload.phases)
    popularity_.emplace_back(spec_.rules, phase.replace_skew, workload.seed);
}

void Submitter::submit(std::uint32_t phase, std::uint64_t index, workload::Time due) {
  Answer answer{.serial = serials_.serial(source_, phase, index),
                .due = due,
                .began = workload::Clock::now(),
                .phase = phase};
  classifier::Random random(classifier::mix(workload_.seed) ^ classifier::mix(answer.serial));
  const std::uint32_t rule = popularity_[phase].draw(random());
  const std::uint32_t version = serials_.version_of(answer.serial);
  classifier::RuleEdit edit{
      .number = rule + 1, .action = classifier::seal(rule + 1, version), .version = version};
  answer.bytes = spec_.rule_bytes.at(random());
  if (spec_.rule_bytes.min != spec_.rule_bytes.max) edit.bytes = answer.bytes;
  if (generator_) {
    const classifier::Edit drawn = workload::draw_generated(
        *generator_, rule, workload_.phases[phase].replace_match_fraction, true, random);
    if (drawn.target == classifier::Target::kNumberWithNewMatch) edit.match = drawn.key.match;
  }
  gateway_->submit(edit, [this, answer](const classifier::ChangeReceipt& receipt) mutable {
    answer.answered = workload::Clock::now();
    answer.outcome = receipt.outcome;
    answer.position = static_cast<std::uint64_t>(receipt.position);
    answer.revision = receipt.revision;
    answered_(answer);
  });
}

}  // namespace gracetree::fleet
