#include "harness/runner/lookups.hpp"

namespace gracetree::workload {

Lookups::Lookups(const Job& job, ProcessorSlot& slot, const check::Channel* channel, std::uint32_t processor,
                 std::uint32_t most_reads, std::uint64_t seed, Role role)
    : job_(job),
      slot_(slot),
      channel_(channel),
      random_(seed),
      processor_(processor),
      role_(role),
      packets_(most_reads),
      expected_(most_reads),
      answers_(most_reads) {}

bool Lookups::has_room() noexcept {
  if (channel_ == nullptr) return true;
  if (!stream_) stream_ = channel_->attach(processor_);
  return stream_.has_room(burst_);
}

void Lookups::run() noexcept {
  look_up();
  verify();
}

void Lookups::look_up() noexcept {
  if (role_ == Role::kThread) slot_.in_section.store(true, std::memory_order_relaxed);
  if (stream_) stream_.begin_section(burst_);
  job_.table().lookup({packets_.data(), burst_}, {answers_.data(), burst_});
}

void Lookups::verify() noexcept {
  if (!classifier::are_sealed_answers({answers_.data(), burst_}, expected_.data())) [[unlikely]]
    count_mistakes();
  if (stream_) {
    for (std::uint32_t i = 0; i < burst_; ++i) {
      const classifier::Rule* rule = answers_[i];
      stream_.read(checked_rule(expected_[i]), rule != nullptr ? checked_tag(*rule) : check::Tag::kNone,
                   rule != nullptr ? checked_answer(*rule) : check::kNoRule);
    }
    stream_.end_section();
  }
  if (role_ == Role::kThread) slot_.in_section.store(false, std::memory_order_relaxed);
}

// The right rule with a broken seal was freed under the reader. A block that is in use again may show either
// as a wrong answer or, by now, as nothing wrong; it was wrong once, so at least one mistake is counted.
void Lookups::count_mistakes() noexcept {
  if (role_ == Role::kUnsynchronised) return;
  std::uint64_t wrong = 0;
  std::uint64_t freed = 0;
  for (std::uint32_t i = 0; i < burst_; ++i) {
    const classifier::Rule* rule = answers_[i];
    if (classifier::is_sealed_answer(rule, expected_[i])) continue;
    ++(rule != nullptr && rule->key.number == expected_[i] ? freed : wrong);
  }
  slot_.wrong_answers += wrong;
  slot_.violations += wrong + freed == 0 ? 1 : freed;
}

}  // namespace gracetree::workload
