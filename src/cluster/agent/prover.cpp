#include "cluster/agent/prover.hpp"

#include <algorithm>
#include <asio/post.hpp>

#include "cluster/io/thread.hpp"

namespace gracetree::cluster {

Prover::Prover(Context& context, Evidence own, std::function<void()> proven)
    : context_(context), own_(std::move(own)), booted_at_(now() - uptime()), proven_(std::move(proven)) {}

Prover::~Prover() {
  if (thread_.joinable()) thread_.join();
}

bool Prover::proves_gone(const protocol::Identity& earlier) {
  if (const auto known = gone_.find(earlier.incarnation); known != gone_.end() && known->second) return true;
  auto evidence = Evidence::parse(earlier.evidence);
  if (!own_.needs_locks(evidence)) return own_.proves_gone(evidence);
  wanted_.try_emplace(earlier.incarnation, std::move(evidence));
  look();
  return false;
}

protocol::Duration Prover::booted_ago(const protocol::Identity& earlier) const {
  return Evidence::parse(earlier.evidence).boot == own_.boot ? protocol::Duration{} : now() - booted_at_;
}

bool Prover::undecided() const {
  return std::ranges::any_of(wanted_, [this](const auto& each) { return !gone_.contains(each.first); });
}

void Prover::look() {
  if (thread_.joinable() || wanted_.empty()) return;
  const auto body = [this, wanted = wanted_] {
    std::map<protocol::Incarnation, bool> verdicts;
    for (const auto& [incarnation, evidence] : wanted) verdicts[incarnation] = own_.proves_gone(evidence);
    asio::post(context_.io, [this, verdicts] { finish(verdicts); });
  };
  try {
    thread_ = start_thread("gt-prove", body);
  } catch (const std::system_error&) {
    body();  // Out of threads. A pause of the event loop costs less than frees that stay held.
  }
}

void Prover::finish(const std::map<protocol::Incarnation, bool>& verdicts) {
  if (thread_.joinable()) thread_.join();
  bool news = false;
  for (const auto& [incarnation, gone] : verdicts) {
    wanted_.erase(incarnation);
    news = gone_.insert_or_assign(incarnation, gone).second || gone || news;
  }
  look();
  if (news) proven_();
}

}  // namespace gracetree::cluster
