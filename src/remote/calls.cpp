#include "remote/calls.hpp"

#include <fmt/format.h>
#include <grpc/grpc_security_constants.h>

namespace gracetree::remote {
namespace {

std::string certificate_of(const grpc::ServerContext& context) {
  const auto pems = context.auth_context()->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  return pems.empty() ? "" : std::string(pems[0].data(), pems[0].size());
}

}  // namespace

void Calls::stop_longest_stalled() {
  constexpr std::chrono::seconds kStalledAfter{5};
  const auto since = [](const Call* call) { return call->awaits_client_since_.load(); };
  const auto longest = std::ranges::min_element(open_, {}, since);
  if (longest != open_.end() && since(*longest) < std::chrono::steady_clock::now() - kStalledAfter)
    (*longest)->stop_.request_stop();
}

// A handler has until the next sweep to tell its client why the call ends. Cancelling frees one that waits
// for its client.
void Calls::sweep() {
  const std::lock_guard lock(mutex_);
  if (memory_.take_shortage()) stop_longest_stalled();
  for (Call* call : open_) {
    if (call->was_swept_) {
      call->context_.TryCancel();
      continue;
    }
    try {
      call->require_wanted();
    } catch (const std::exception&) {
      call->was_swept_ = call->stop_.stop_requested();
    }
  }
}

Call::Call(Calls& calls, grpc::ServerContext& context)
    : calls_(calls),
      context_(context),
      peer_(context.peer()),
      certificate_(certificate_of(context)),
      rights_(calls.callers_.rights_of(certificate_)),
      memory_(calls.memory_) {
  const std::lock_guard lock(calls.mutex_);
  const std::size_t open = calls.open_.size();
  if (open >= Calls::with_reserve(calls.most_) ||
      (open >= calls.most_ && calls.clients_.count(rights_.name) > calls.most_ / 100)) {
    throw Failure(grpc::StatusCode::UNAVAILABLE,
                  fmt::format("the server is full: it takes {} calls at once", calls.most_));
  }
  calls.clients_.insert(rights_.name);
  calls.open_.insert(this);
}

Call::~Call() {
  const std::lock_guard lock(calls_.mutex_);
  calls_.open_.erase(this);
  calls_.clients_.erase(calls_.clients_.find(rights_.name));
}

void Call::require_wanted() {
  if (context_.IsCancelled() || !calls_.sockets_.has(peer_)) lose_client();
  try {
    calls_.callers_.rights_of(certificate_);
  } catch (const Stranger&) {
    stop_.request_stop();
    throw;
  }
  if (stop_.stop_requested()) lose_client();
}

void Call::begin_change() {
  require_wanted();
  has_begun_change_ = true;
}

void Call::lose_client() {
  stop_.request_stop();
  throw Failure(grpc::StatusCode::CANCELLED, "the client has gone");
}

bool Call::await_client(const std::function<bool()>& transfer) {
  if (memory() != 0) awaits_client_since_ = std::chrono::steady_clock::now();
  const bool done = transfer();
  awaits_client_since_ = Time::max();
  note_progress();
  return done;
}

void Call::hold_memory(std::uint64_t bytes, std::chrono::milliseconds patience) {
  if (memory_.hold(bytes, patience, stop_token())) return;
  require_wanted();
  throw Failure(grpc::StatusCode::UNAVAILABLE,
                fmt::format("the server is full: other loads and lists hold its {} MB for rules",
                            calls_.memory_.limit() / 1'000'000));
}

}  // namespace gracetree::remote
