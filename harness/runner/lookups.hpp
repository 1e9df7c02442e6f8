// The body of a read section: a burst of lookups, each checked. Every tracker runs this same code.
#pragma once

#include <vector>

#include "harness/runner/job.hpp"

namespace gracetree::workload {

// One thread's, at one depth of signal handler. After construction every member is async-signal-safe.
class Lookups {
 public:
  enum class Role : std::uint8_t {
    kThread,
    kHandler,
    kUnsynchronised,  // does the same work as kThread, but nothing protects it, so its findings are dropped
  };

  // `channel` is null with --check inline.
  Lookups(const Job& job, ProcessorSlot& slot, const check::Channel* channel, std::uint32_t processor,
          std::uint32_t most_reads, std::uint64_t seed, Role role);

  void set_phase(std::uint32_t phase, std::uint32_t burst) noexcept {
    phase_ = phase;
    burst_ = burst;
  }
  void set_role(Role role) noexcept { role_ = role; }
  std::uint32_t burst() const noexcept { return burst_; }

  // Whether the external checker can take another section now.
  bool has_room() noexcept;

  // Outside the section.
  void draw() noexcept { job_.draw_packets(phase_, random_, {packets_.data(), burst_}, expected_.data()); }
  // Inside it: either run(), or look_up() and later verify(), which reads the rules again.
  void run() noexcept;
  void look_up() noexcept;
  void verify() noexcept;

 private:
  void count_mistakes() noexcept;

  const Job& job_;
  ProcessorSlot& slot_;
  const check::Channel* channel_;
  check::Stream stream_;
  classifier::Random random_;
  std::uint32_t processor_;
  std::uint32_t phase_ = 0;
  std::uint32_t burst_ = 0;
  Role role_;
  std::vector<classifier::Packet> packets_;
  std::vector<std::uint32_t> expected_;
  std::vector<const classifier::Rule*> answers_;
};

}  // namespace gracetree::workload
