// A member's agent inside the runner, around a replica that leaves evidence: for --check every-read, for
// partitions and for the baselines.
#include "harness/fleet/checked_replica.hpp"
#include "harness/fleet/observer.hpp"

namespace gracetree::fleet {
namespace {

using namespace std::chrono_literals;
using workload::Clock;
using workload::Time;

class WrappedAgent final : public Observed {
 public:
  WrappedAgent(Node& node, CheckedReplica& replica) : node_(node), replica_(replica) {}
  std::optional<cluster::NodeStatus> status() override { return node_.status(); }
  cluster::RootTimes stage_times() override { return node_.stage_times(); }
  bool open_to_readers() override { return replica_.open_to_readers(); }
  Settled settle() override { return replica_.settle(); }

 private:
  Node& node_;
  CheckedReplica& replica_;
};

// Gathers the bare wave's times, which stand in the report where retire-to-free times would.
class WaveTimes {
 public:
  explicit WaveTimes(const Part& part) : part_(part) {}

  void add(Time began) {
    if (!part_.board->started()) return;
    const workload::Duration at = began - part_.board->start.load();
    if (at < 0s) return;
    const std::size_t phases = part_.workload.phases.size();
    const std::size_t phase = at < part_.workload.duration() ? phase_at(part_.workload, at) : phases;
    if (phase != phase_ && !measured_.result.phases.empty()) part_.tell(std::exchange(measured_, {}));
    phase_ = phase;
    if (phase == phases) return;
    measured_.result.phases.resize(phases);
    measured_.result.phases[phase].retire_to_free.record((Clock::now() - began).count());
  }

 private:
  const Part& part_;
  Measured measured_;
  std::size_t phase_ = 0;
};

}  // namespace

void run_agent(const Part& part) {
  MemberState& board = *part.board;
  CheckedReplica replica(part);
  board.table_built = true;
  while (!board.may_serve) std::this_thread::sleep_for(2ms);
  replica.find_checker();

  cluster::AgentOptions options;
  options.events.applied = [&replica](cluster::Position through) { replica.applied(through); };
  options.events.freed = [&board](cluster::Position through) {
    board.frees.add(static_cast<std::uint64_t>(through), Clock::now());
  };
  options.events.report = [&](const cluster::Report& report) {
    if (board.started())
      part.tell(Announced{report.kind, report.name, board.seconds_at(Clock::now()), report.detail});
  };
  options.link_up = [&board](MemberIndex peer) { return peer >= kMaxMembers || board.cuts[peer] == 0; };

  WaveTimes waves(part);
  const std::unique_ptr<Node> node =
      part.fabric.node({part.workload, part.config, part.member, replica.domain(), replica,
                        std::move(options), [&waves](Time began) { waves.add(began); }});
  WrappedAgent agent(*node, replica);
  const Observer observer(part, replica.source(), agent);
  node->run();
  throw std::runtime_error("the agent stopped by itself");
}

}  // namespace gracetree::fleet
