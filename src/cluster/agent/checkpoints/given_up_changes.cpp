#include "cluster/agent/checkpoints/given_up_changes.hpp"

#include "cluster/agent/checkpoints/log_check.hpp"
#include "cluster/agent/context.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr const char* kMark = "replica-dropped";
constexpr auto kRootTimeout = 1s;
constexpr auto kPause = 50ms;

}  // namespace

void give_up_lost_changes(const fs::path& folder) { replace_file(folder / kMark, {}); }

bool has_given_up_lost_changes(const fs::path& folder) { return fs::exists(folder / kMark); }

// A mark that came back after a power loss would give up the changes of a later loss.
void keep_later_changes(const fs::path& folder) {
  if (!has_given_up_lost_changes(folder)) return;
  remove_file(folder / kMark);
  sync_directory(folder);
}

GivenUpChanges::GivenUpChanges(Context& context, const fs::path& folder, CheckpointShelf& shelf,
                               std::function<void()> then)
    : context_(context), mark_(folder / kMark), shelf_(shelf), then_(std::move(then)), pause_(context.io) {
  if (fs::exists(mark_)) points_ = shelf.peek();
  if (points_.empty()) {
    settle({});
    return;
  }
  problem_ = fmt::format(
      "it waits for a root to say which checkpoints are of the log; without {} it would use them all",
      mark_.string());
  ask();
}

void GivenUpChanges::ask() {
  const auto coordinators = context_.coordinators();
  unanswered_ = coordinators.all().size();
  const auto question = log_question(points_).dump();
  for (const MemberId to : coordinators.all()) {
    context_.requests.call(
        to, Service::kHasLogged, question, kRootTimeout, [this](const Requests::Reply& reply) {
          if (!then_) return;
          const auto verdicts = log_verdicts(nlohmann::json::parse(reply.value_or("null"), nullptr, false));
          try {
            if (verdicts.size() == points_.size()) return settle(verdicts);
          } catch (const Error& error) {
            problem_ = error.what();
          }
          if (--unanswered_ > 0) return;
          pause_.expires_after(kPause);
          pause_.async_wait([this](asio::error_code cancelled) {
            if (!cancelled) ask();
          });
        });
  }
}

void GivenUpChanges::settle(const std::vector<std::optional<bool>>& verdicts) {
  for (std::size_t i = 0; i < verdicts.size(); ++i) {
    if (verdicts[i] == false) shelf_.abandon(points_[i].position);
  }
  keep_later_changes(mark_.parent_path());
  problem_.clear();
  std::exchange(then_, nullptr)();
}

}  // namespace gracetree::cluster
