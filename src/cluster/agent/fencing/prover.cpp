#include "cluster/agent/fencing/prover.hpp"

#include <algorithm>
#include <asio/post.hpp>

#include "cluster/agent/identity/ownership.hpp"
#include "cluster/io/thread.hpp"

namespace gracetree::cluster {
namespace {

/// A join after the proof gives exact answers to clients that resend, and those wait 10 s by default.
constexpr std::chrono::seconds kJoinWaits{5};

}  // namespace

Prover::Prover(Context& context, Evidence own, std::function<void()> proven)
    : context_(context), own_(std::move(own)), booted_at_(now() - uptime()), proven_(std::move(proven)) {}

Prover::~Prover() {
  if (thread_.joinable()) thread_.join();
}

bool Prover::proves_gone(const protocol::Identity& earlier) {
  if (const auto known = doubts_.find(earlier.incarnation); known != doubts_.end() && !known->second)
    return true;
  auto evidence = Evidence::parse(earlier.evidence);
  if (!own_.needs_look(evidence)) {
    const auto doubt = own_.doubt(evidence, {});
    note(earlier.incarnation, doubt);
    return !doubt;
  }
  const bool was_undecided = undecided();
  wanted_.try_emplace(earlier.incarnation, std::move(evidence));
  if (!was_undecided && undecided()) {
    patience_.expires_after(kJoinWaits);
    patience_.async_wait([this](asio::error_code cancelled) {
      if (!cancelled) stop_waiting();
    });
  }
  look();
  return false;
}

std::optional<std::string> Prover::doubt(protocol::Incarnation earlier) const {
  const auto known = doubts_.find(earlier);
  return known == doubts_.end() ? std::nullopt : known->second;
}

protocol::Duration Prover::booted_ago(const protocol::Identity& earlier) const {
  return own_.needs_reboot(Evidence::parse(earlier.evidence)) ? now() - booted_at_ : protocol::Duration{};
}

bool Prover::undecided() const {
  return std::ranges::any_of(wanted_, [this](const auto& each) { return !doubts_.contains(each.first); });
}

void Prover::look() {
  if (thread_.joinable() || wanted_.empty()) return;
  const auto body = [this, wanted = wanted_] {
    const auto close = [this](const Domain& earlier) {
      return close_earlier_domain(earlier, context_.config, context_.self);
    };
    Doubts verdicts;
    for (const auto& [incarnation, evidence] : wanted) verdicts[incarnation] = own_.doubt(evidence, close);
    asio::post(context_.io, [this, verdicts] { finish(verdicts); });
  };
  try {
    thread_ = start_thread("gt-prove", body);
  } catch (const std::system_error&) {
    body();  // Out of threads. A pause of the event loop costs less than frees that stay held.
  }
}

void Prover::stop_waiting() {
  if (!undecided()) return;
  for (const auto& [incarnation, evidence] : wanted_) {
    if (!doubts_.contains(incarnation)) note(incarnation, "the agent is still waiting to open its domain");
  }
  proven_();
}

bool Prover::note(protocol::Incarnation incarnation, const std::optional<std::string>& doubt) {
  const auto before = this->doubt(incarnation);
  const bool first = doubts_.insert_or_assign(incarnation, doubt).second;
  if (doubt && doubt != before)
    context_.log.warn("incarnation {:016x} is not proved gone: {}", incarnation.value, *doubt);
  if (before && !doubt) context_.log.info("incarnation {:016x} is now proved gone", incarnation.value);
  return first || !doubt;
}

void Prover::finish(const Doubts& verdicts) {
  if (thread_.joinable()) thread_.join();
  bool news = false;
  for (const auto& [incarnation, doubt] : verdicts) {
    wanted_.erase(incarnation);
    news = note(incarnation, doubt) || news;
  }
  look();
  if (news) proven_();
}

}  // namespace gracetree::cluster
