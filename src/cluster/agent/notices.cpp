#include "cluster/agent/notices.hpp"

#include <set>

#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// Long enough to reach a new root.
constexpr auto kReportKept = 5s;
constexpr auto kHoldersAfter = 200ms;
constexpr std::size_t kMaxReports = 4096;
constexpr std::size_t kMaxHolders = 16;

}  // namespace

Notices::Notices(const Domain& domain)
    : domain_(domain), subscription_(domain.subscribe([this](const gracetree::Report& report) {
        protocol::Notice notice{std::string(to_string(report.kind)), report.name,
                                to_string(report).substr(0, protocol::kMaxTextBytes), random_id()};
        const std::lock_guard lock(mutex_);
        if (recent_.size() == kMaxReports) recent_.pop_front();
        recent_.emplace_back(Clock::now(), std::move(notice));
      })) {}

std::vector<protocol::Notice> Notices::current(std::chrono::nanoseconds held_for) {
  std::vector<protocol::Notice> notices;
  std::set<std::string> holders;
  if (held_for > kHoldersAfter) {
    for (const auto& processor : domain_.snapshot().processors) {
      if (!processor.holds_grace_period) continue;
      holders.insert(processor.name);
      if (notices.size() < kMaxHolders) notices.push_back({protocol::kHolderKind, processor.name});
    }
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(recent_, [&, now = Clock::now()](const auto& each) {
    const auto& [since, notice] = each;
    // Each new root has to hear of a stall that goes on.
    return now - since > kReportKept && !(notice.kind == "stall" && holders.contains(notice.name));
  });
  for (const auto& [time, notice] : recent_) notices.push_back(notice);
  return notices;
}

}  // namespace gracetree::cluster
