// The application's Replica as the agent calls it. A child that a hook forks is ended if it returns or
// throws, since it would go on with its parent's replica, files and sockets.
#pragma once

#include "cluster/io/thread.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::cluster {

/// A pointer whose every call lies within a ForkGuard.
template <typename Pointer>
class ForkGuarded {
 public:
  explicit ForkGuarded(Pointer target) : target_(std::move(target)) {}
  auto operator->() const { return Call{target_}; }

 private:
  struct Call {
    const Pointer& target;
    ForkGuard guard{};

    const Pointer& operator->() const { return target; }
  };

  Pointer target_;
};

class ForkGuardedLookout final : public Lookout {
 public:
  explicit ForkGuardedLookout(std::unique_ptr<Lookout> lookout) : lookout_(std::move(lookout)) {}

  void foresee(const Record& record) override { lookout_->foresee(record); }
  std::optional<Proposal> propose(LogTime now) override { return lookout_->propose(now); }

 private:
  ForkGuarded<std::unique_ptr<Lookout>> lookout_;
};

class ForkGuardedPartialReplica final : public PartialReplica {
 public:
  explicit ForkGuardedPartialReplica(PartialReplica* replica) : replica_(replica) {}

  [[nodiscard]] bool is_divided() const override { return replica_->is_divided(); }
  [[nodiscard]] bool holds_all() const override { return replica_->holds_all(); }
  bool begin_gaining() override { return replica_->begin_gaining(); }
  void gain(std::istream& snapshot, const Gain& gain) override { replica_->gain(snapshot, gain); }
  void end_gaining() override { replica_->end_gaining(); }

 private:
  ForkGuarded<PartialReplica*> replica_;
};

/// Must override every hook that the agent calls.
class ForkGuardedReplica final : public Replica {
 public:
  explicit ForkGuardedReplica(Replica& replica) : replica_(&replica) {}

  [[nodiscard]] std::string_view application() const override { return replica_->application(); }
  [[nodiscard]] bool has_data() const override { return replica_->has_data(); }
  Verdict decide(const Record& record) override { return replica_->decide(record); }
  void release(Position through) override { replica_->release(through); }
  void snapshot(std::ostream& out) override { replica_->snapshot(out); }
  void restore(std::istream& in) override { replica_->restore(in); }
  [[nodiscard]] bool has_private_blocks() const override { return replica_->has_private_blocks(); }
  void advance_to(std::istream& in, Position position) override { replica_->advance_to(in, position); }
  void begin_batch(std::span<const Record> records) override { replica_->begin_batch(records); }
  void end_batch() override { replica_->end_batch(); }
  Readiness stage(const StagedFile& file, std::istream& contents, std::stop_token stop) override {
    return replica_->stage(file, contents, stop);
  }
  [[nodiscard]] std::uint64_t staged_bytes_on_a_host() const override {
    return replica_->staged_bytes_on_a_host();
  }
  void prepare_switch(const StagedFile& file) override { replica_->prepare_switch(file); }
  void discard(LoadId load) override { replica_->discard(load); }
  void snapshot_part(Part part, std::ostream& out) override { replica_->snapshot_part(part, out); }
  [[nodiscard]] bool has_part(Part part) const override { return replica_->has_part(part); }
  [[nodiscard]] LogTime proposal_due() const override { return replica_->proposal_due(); }
  std::optional<Proposal> propose(LogTime now) override { return replica_->propose(now); }
  PartialReplica* partial() override { return replica_->partial() != nullptr ? &partial_ : nullptr; }
  [[nodiscard]] std::vector<Tally> tallies(std::uint32_t subject) const override {
    return replica_->tallies(subject);
  }

  std::function<void(std::ostream&)> freeze() override {
    auto frozen = replica_->freeze();
    if (!frozen) return {};
    return [write = std::move(frozen)](std::ostream& out) {
      const ForkGuard guard;
      write(out);
    };
  }

  std::unique_ptr<Lookout> post_lookout(const StagedFile& file) override {
    auto lookout = replica_->post_lookout(file);
    return lookout ? std::make_unique<ForkGuardedLookout>(std::move(lookout)) : nullptr;
  }

 private:
  ForkGuarded<Replica*> replica_;
  ForkGuardedPartialReplica partial_{replica_->partial()};
};

}  // namespace gracetree::cluster
