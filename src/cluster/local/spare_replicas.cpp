#include "cluster/local/spare_replicas.hpp"

#include <algorithm>

#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/agent/checkpoints/log_check.hpp"
#include "cluster/agent/identity/folder.hpp"
#include "cluster/client/session.hpp"
#include "cluster/files/file_store.hpp"
#include "cluster/store/lone/lone_log.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr ClientOptions kAsking{.timeout = 2s};
/// After a start or a load, the coordinators take a moment to copy and flush their files.
constexpr auto kPatience = 5s;
constexpr auto kPoll = 50ms;
/// A few agents may be paused.
constexpr std::size_t kAgentsTried = 3;

struct Copy {
  protocol::LogPoint point;
  std::uint64_t started = 0;  // Past the point in the midst of a batch.
};

std::optional<Copy> read_copy(const Member& member) {
  try {
    const auto domain =
        Domain::open(member.domain, {.create = false, .housekeeping = false, .log_reports = false});
    const ResumeState* resume = ResumeState::find(domain);
    if (resume == nullptr || resume->restoring != 0) return std::nullopt;
    return Copy{resume->point(), resume->started};
  } catch (const gracetree::Error&) {
    return std::nullopt;
  }
}

class Inquiry {
 public:
  Inquiry(const Config& config, const std::vector<MemberIndex>& running)
      : config_(config), running_(running.begin(), running.end()) {
    for (MemberIndex member = 0; member < config.members.size(); ++member) open_.insert(member);
  }

  /// Returns whether to ask again. Throws Error if that agent reaches no root.
  bool ask(MemberIndex through) {
    Client client(config_, through, kAsking);
    const auto status = client.status();
    if (!status.root) throw Error("no root answers");
    if (!status.log_lost.empty()) {
      confirmed_ = {};
      return false;
    }
    confirmed_.holders = find_holders(*status.root);
    if (confirmed_.holders.empty()) return true;

    std::vector<MemberIndex> asked;
    std::vector<protocol::LogPoint> points;
    for (const auto member : open_) {
      const auto copy = read_copy(config_.members[member]);
      if (!copy) continue;
      // No hash covers part of a batch. Only an agent that is at work on the log's own is let off.
      const bool is_whole = copy->started <= copy->point.position.value;
      if (!is_whole &&
          (!running_.contains(member) || Position{copy->started} > status.root->progress.accepted))
        continue;
      asked.push_back(member);
      points.push_back(copy->point);
    }
    const auto verdicts = log_verdicts(
        Session(config_, through, kAsking).call({{"verb", "has-logged"}, {"points", log_question(points)}}));
    if (verdicts.size() != asked.size()) return true;
    for (std::size_t i = 0; i < asked.size(); ++i) {
      if (verdicts[i] == true) {
        confirmed_.replicas.insert(asked[i]);
        confirmed_.batches = std::max(confirmed_.batches, points[i].batches);
      }
      if (verdicts[i].has_value()) open_.erase(asked[i]);
    }
    std::erase_if(open_,
                  [this](MemberIndex member) { return !running_.contains(member) || has_left(member); });
    return !open_.empty();
  }

  Confirmation conclude() {
    for (const MemberIndex holder : confirmed_.holders) {
      if (running_.contains(holder))
        confirmed_.extents[holder] =
            has_lone_log(config_.directory_of(holder)) ? std::nullopt : LogExtent::ask(config_, holder);
    }
    return confirmed_;
  }

 private:
  /// Its replica comes no nearer to the log's end, so asking again is in vain.
  [[nodiscard]] bool has_left(MemberIndex member) const {
    const auto folder = FolderIdentity::read(config_.directory_of(member));
    return folder && folder->left;
  }

  [[nodiscard]] std::set<MemberIndex> find_holders(const NodeStatus& root) const {
    std::set<MemberIndex> holders;
    for (MemberIndex member = 0; member < config_.coordinator_count(); ++member) {
      try {
        if (config_.members[member].name == root.name
                ? root.holds_data
                : running_.contains(member) && Client(config_, member, kAsking).node_status().holds_data)
          holders.insert(member);
      } catch (const Error&) {
        // The agent is paused.
      }
    }
    return holders;
  }

  const Config& config_;
  const std::set<MemberIndex> running_;
  std::set<MemberIndex> open_;
  Confirmation confirmed_;
};

}  // namespace

void Confirmation::check_files(const Config& config) {
  const auto is_sound = [&](MemberIndex member) {
    const auto folder = config.directory_of(member);
    const auto here = extents.find(member);
    if (here == extents.end()) return true;  // That root runs on, with a replica of its own.
    const auto& extent = here->second;
    const bool has_log = !extent && member == 0 && has_lone_log(folder)
                             ? is_lone_log_sound(config, batches)
                             : extent && extent->batches >= batches && extent->is_on_disk(folder);
    return has_log && check_stored_files(folder / "files").empty();
  };
  if (std::ranges::none_of(holders, is_sound)) replicas.clear();
}

Confirmation confirm_replicas(const Config& config) {
  auto running = running_members(config);
  Inquiry inquiry(config, running);
  for (std::size_t tried = 0; tried < kAgentsTried && !running.empty(); ++tried, running.pop_back()) {
    try {
      const auto deadline = Clock::now() + kPatience;
      while (inquiry.ask(running.back()) && Clock::now() < deadline) host::sleep_for(kPoll);
      break;
    } catch (const Error&) {
      // The next may answer.
    }
  }
  return inquiry.conclude();
}

bool has_applied_nothing(const Domain& domain) {
  const ResumeState* resume = ResumeState::find(domain);
  return resume == nullptr ||
         (resume->started == 0 && resume->restoring == 0 && resume->point().batches == 0);
}

}  // namespace gracetree::cluster
