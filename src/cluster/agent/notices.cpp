#include "cluster/agent/notices.hpp"

#include <algorithm>
#include <map>

#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// Long enough to reach a new root.
constexpr auto kReportKept = 5s;
/// ProcessorInfo::held_for starts that much late, at most.
constexpr auto kHoldSeenWithin = 1s;
constexpr auto kHoldersAfter = 200ms;
constexpr std::size_t kMaxReports =
    2 * 65536;  ///< A stall and a crash for each processor of the largest domain.
constexpr std::size_t kMaxHolders = 16;

/// Whether it reports a processor that may go on holding grace periods.
bool is_hold(const protocol::Notice& notice) { return notice.kind == "stall" || notice.kind == "nesting"; }

}  // namespace

Notices::Notices(const Domain& domain)
    : domain_(domain), subscription_(domain.subscribe([this](const gracetree::Report& report) {
        protocol::Notice notice{std::string(to_string(report.kind)), report.name,
                                to_string(report).substr(0, protocol::kMaxTextBytes), random_id()};
        const std::lock_guard lock(mutex_);
        if (recent_.size() == kMaxReports) recent_.pop_front();
        recent_.push_back({std::move(notice), Clock::now(), Clock::now() + kReportKept});
      })) {}

bool Notices::any_hold_expires(Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(recent_,
                             [&](const Recent& each) { return each.until < now && is_hold(each.notice); });
}

// Each new root has to hear of a stall that goes on, whether or not a change waits for it.
void Notices::renew_holds(const std::vector<ProcessorInfo>& processors, Clock::time_point now) {
  std::map<std::string_view, std::chrono::nanoseconds> longest;
  for (const auto& processor : processors) {
    auto& held_for = longest[processor.name];
    held_for = std::max(held_for, processor.held_for);
  }
  const std::lock_guard lock(mutex_);
  for (Recent& each : recent_) {
    const auto found = longest.find(each.notice.name);
    if (is_hold(each.notice) && found != longest.end() && found->second + kHoldSeenWithin >= now - each.since)
      each.until = std::max(each.until, now + kHoldSeenWithin);
  }
}

std::vector<protocol::Notice> Notices::current(std::chrono::nanoseconds held_for) {
  const auto now = Clock::now();
  std::vector<protocol::Notice> notices;
  if (const bool held = held_for > kHoldersAfter; held || any_hold_expires(now)) {
    const auto processors = domain_.snapshot().processors;
    renew_holds(processors, now);
    for (const auto& processor : processors) {
      if (held && processor.holds_grace_period && notices.size() < kMaxHolders)
        notices.push_back({protocol::kHolderKind, processor.name});
    }
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(recent_, [&](const Recent& each) { return each.until < now; });
  for (const Recent& each : recent_) notices.push_back(each.notice);
  return notices;
}

}  // namespace gracetree::cluster
