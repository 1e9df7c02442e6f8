// Two safe ways to overlap the commit with the wave, as layers over the real protocol in the simulator.
// Usage: overlapped_commit HOSTS COMMIT_MICROSECONDS UPDATE_BYTES. See journal/commit-before-wave.md.
#include <iostream>

#include "cluster/protocol/messages.hpp"
#include "protocol/sim/machine.hpp"
#include "protocol/sim/measure.hpp"

namespace gracetree::sim {
namespace {

// No real frame starts with these.
constexpr char kTentative = 'T';
constexpr char kCommitted = 'C';
constexpr char kRelease = 'R';

bool is_batch(const Frame& frame) {
  return static_cast<std::size_t>((*frame)[1]) == Message(BatchBody{}).index();
}

/// Sends a batch down the tree while it is being committed. Hosts keep it aside until a short notice follows.
class TentativeBatches final : public Layer {
 public:
  using Layer::Layer;

  void storing(const StoreRequest& request) override {
    for (const auto& [key, value] : request.puts) {
      if (key.starts_with("log/")) spread(value);
    }
  }

  void outgoing(Address to, Frame frame) override {
    if (is_batch(frame)) {
      const std::string name = name_of(frame);
      const bool has_it = sent_[to].erase(name) != 0;
      if (has_it) frame = share(kCommitted + name);
      recent_children_.insert(to);
    }
    Layer::outgoing(to, std::move(frame));
  }

  void incoming(Address from, const Frame& frame) override {
    if (frame->front() == kTentative) {
      const Frame batch = share(frame->substr(1));
      aside_[name_of(batch)] = batch;
      spread(batch);
    } else if (frame->front() != kCommitted) {
      Layer::incoming(from, frame);
    } else if (const auto batch = aside_.extract(frame->substr(1))) {
      Layer::incoming(from, batch.mapped());
    }
  }

 private:
  static std::string name_of(const Frame& batch) { return std::to_string(std::hash<std::string>{}(*batch)); }

  void spread(const Frame& batch) {
    if (!recent_children_.empty()) children_ = std::exchange(recent_children_, {});
    const Frame tentative = share(kTentative + *batch);
    const std::string name = name_of(batch);
    for (const Address child : children_) {
      if (sent_[child].insert(name).second) Layer::outgoing(child, tentative);
    }
  }

  std::set<Address> children_;
  std::set<Address> recent_children_;
  std::map<Address, std::set<std::string>> sent_;
  std::map<std::string, Frame> aside_;
};

/// Tells the root's children, where the writers sit, what is complete as the root starts to commit that.
/// What is complete stays so whatever becomes of the commit.
class EarlyRelease final : public Layer {
 public:
  using Layer::Layer;

  void storing(const StoreRequest& request) override {
    for (const auto& [key, value] : request.puts) {
      if (!key.starts_with("log/")) continue;
      const Position through = open_batch(value)->freed_through;
      if (through <= through_) continue;
      through_ = through;
      for (const Address child : std::exchange(children_, {})) {
        Layer::outgoing(child, share(kRelease + std::to_string(through.value)));
      }
    }
  }

  void outgoing(Address to, Frame frame) override {
    if (is_batch(frame)) children_.insert(to);
    Layer::outgoing(to, std::move(frame));
  }

  void incoming(Address from, const Frame& frame) override {
    if (frame->front() == kRelease) {
      machine_.writer().freed({std::stoull(frame->substr(1))});
    } else {
      Layer::incoming(from, frame);
    }
  }

 private:
  std::set<Address> children_;
  Position through_;
};

template <class Variant>
void report(const char* name, Setup setup) {
  setup.make_layer = [](Machine& machine) { return std::make_unique<Variant>(machine); };
  for (setup.seed = 1; setup.seed <= 3; ++setup.seed) {
    World world(setup);
    std::cout << name << ' ' << measure(world, 2s) << '\n';
  }
}

}  // namespace
}  // namespace gracetree::sim

int main(int argc, char** argv) {
  using namespace gracetree::sim;
  if (argc != 4) {
    std::cerr << "usage: overlapped_commit HOSTS COMMIT_MICROSECONDS UPDATE_BYTES\n";
    return 2;
  }
  Setup setup = modelled_fleet(static_cast<std::uint32_t>(std::stoul(argv[1])));
  setup.commit_time = Duration(std::stoul(argv[2]));
  setup.update_bytes = std::stoul(argv[3]);
  setup.writers_near_root = true;
  report<Layer>("commit-first", setup);
  report<TentativeBatches>("tentative-batches", setup);
  report<EarlyRelease>("early-release", setup);
}
