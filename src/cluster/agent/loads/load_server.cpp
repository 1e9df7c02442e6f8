#include "cluster/agent/loads/load_server.hpp"

#include <fcntl.h>

#include <asio/post.hpp>

#include "cluster/files/background.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// A loader that is stopped for good must not keep a thread. Its socket holds minutes of progress.
constexpr auto kSendLimit = 1s;
constexpr std::chrono::milliseconds kLongestTimeout = std::chrono::hours(24 * 365);
/// Each takes a descriptor. Later loaders wait to be accepted.
constexpr std::size_t kMostWaiting = 512;
constexpr auto kLinePause = 3 * kLoaderHeartbeat;
/// Bounds the questions that a stream of batches causes. It can add as much to the hold before a switch.
constexpr auto kQuestionPause = 2ms;
/// Writers are not held for a loader whose answers take longer.
constexpr auto kLongestAnswer = 900ms;

void refuse(LoaderLink& link, LoadOutcome outcome, std::string reason) {
  try {
    link.send(LoaderFrame::kReceipt, encode_receipt({.outcome = outcome, .reason = std::move(reason)}), 0ms);
  } catch (const LinkLost&) {
    // Nobody is left to tell.
  }
}

/// False if the loader has gone, or has long stopped reading.
bool tell_waiting(LoaderLink& link) {
  try {
    link.send(LoaderFrame::kProgress, pack(LoadStep::kWaiting, std::uint64_t{0}, std::uint64_t{0}), 0ms);
    return true;
  } catch (const LinkLost&) {
    return false;
  }
}

}  // namespace

void LoadRequest::confirm(protocol::Position last_record, protocol::Readiness& readiness) {
  const std::lock_guard lock(mutex_);
  if (last_record > to_confirm_) {
    to_confirm_ = last_record;
    changed_.notify_one();
  }
  // A server's loader asks its client, which may be far away.
  const auto round_trip =
      std::min<protocol::Duration>(quickest_answer_.value_or(0us) * 3 / 2, kLongestAnswer);
  const bool is_late = asked_at_ && now() - *asked_at_ > kLoaderHeartbeat + round_trip;
  readiness.loader = is_late ? protocol::LoaderState::kLate : protocol::LoaderState::kAnswering;
  readiness.confirmed = confirmed_;
}

void LoadRequest::set_progress(const LoadProgress& progress) {
  const std::lock_guard lock(mutex_);
  progress_ = progress;
}

void LoadRequest::finish(LoadReceipt receipt) {
  const std::lock_guard lock(mutex_);
  if (!receipt_) receipt_ = std::move(receipt);
  over_ = true;
  changed_.notify_one();
}

LoadServer::LoadServer(Context& context, const fs::path& folder, FileStore& store, Take take)
    : context_(context),
      store_(store),
      take_(std::move(take)),
      acceptor_(context.io),
      accept_pause_(context.io),
      line_timer_(context.io) {
  const File directory(folder, O_PATH | O_DIRECTORY);
  remove_file(folder / kLoaderSocket);
  acceptor_ = {context.io, asio::local::stream_protocol::endpoint(short_path_in(directory, kLoaderSocket))};
  ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
  accept();
}

void LoadServer::accept() {
  acceptor_.async_accept([this](asio::error_code error, asio::local::stream_protocol::socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (error) {
      context_.log.warn("cannot accept a loader: {}", error.message());
      accept_pause_.expires_after(500ms);
      return accept_pause_.async_wait([this](asio::error_code cancelled) {
        if (!cancelled) accept();
      });
    }
    ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    const bool watched = !waiting_.empty();
    waiting_.push_back(std::make_shared<LoaderLink>(socket.release()));
    waiting_.back()->watch_peer();
    if (!watched) start_waiting();
    if (!watched && !waiting_.empty()) watch_line();
    if (waiting_.size() < kMostWaiting) accept();
  });
}

void LoadServer::start_waiting() {
  for (; !waiting_.empty() && !workers_.is_full(); waiting_.pop_front()) {
    const std::shared_ptr<LoaderLink>& link = waiting_.front();
    // The loader may be asking about an earlier agent's load, so that is not known to be refused.
    if (!workers_.start("gt-load", [this, link] { serve(link); }))
      refuse(*link, LoadOutcome::kUnknown, "the agent has no thread for another load");
  }
}

// Loaders hear of the line only when it has moved, so their timeouts end a wait behind loaders that are
// stuck.
void LoadServer::watch_line() {
  line_timer_.expires_after(kLinePause);
  line_timer_.async_wait([this](asio::error_code cancelled) {
    if (cancelled) return;
    const bool accepting = waiting_.size() < kMostWaiting;
    const bool moves = !workers_.is_full();
    std::erase_if(waiting_,
                  [&](const auto& link) { return moves ? !tell_waiting(*link) : link->has_hung_up(); });
    start_waiting();
    if (!waiting_.empty()) watch_line();
    if (!accepting && waiting_.size() < kMostWaiting) accept();
  });
}

void LoadServer::serve(const std::shared_ptr<LoaderLink>& link) {
  work_in_background(context_);
  std::shared_ptr<LoadRequest> request;
  try {
    request = read_request(*link);
  } catch (const LinkLost&) {
    return;
  } catch (const std::exception& error) {
    return refuse(*link, LoadOutcome::kRefused, error.what());
  }
  asio::post(context_.io, [this, request] { take_(request); });
  try {
    follow(*link, *request);
  } catch (const std::exception&) {
    request->over_ = true;
    asio::post(context_.io, context_.poll_soon);
  }
}

Frame LoadServer::receive(LoaderLink& link) {
  while (!stop_.raised()) {
    if (const auto frame = link.receive(kLoaderHeartbeat)) return *frame;
  }
  throw LinkLost("the agent is stopping");
}

std::shared_ptr<LoadRequest> LoadServer::read_request(LoaderLink& link) {
  auto request = std::make_shared<LoadRequest>();
  auto [type, body, owner] = receive(link);
  request->kind = static_cast<LoaderFrame>(type);
  if (request->kind > LoaderFrame::kResume || take<std::uint32_t>(body) != kLoaderWireVersion)
    throw Malformed("the agent speaks another version of the protocol");
  if (take<std::uint64_t>(body) != context_.config.id || take<MemberId>(body) != context_.id())
    throw Error("the agent in that folder is another cluster's or member's");
  request->load = {take<std::uint64_t>(body)};
  request->timeout = std::clamp(std::chrono::milliseconds(take<std::int64_t>(body)), 0ms, kLongestTimeout);
  request->part = take<Part>(body);
  if (body.size() > kMaxLoadHeaderBytes || request->load == protocol::LoadId{})
    throw Malformed("the load's header or id is impossible");
  request->header = body;
  if (context_.is_coordinator()) throw Error("a coordinator takes no loads; name a host");
  if (request->kind != LoaderFrame::kLoad) return request;
  request->file = store_.put([&](std::ostream& out) {
    for (Frame frame = receive(link); static_cast<LoaderFrame>(frame.type) != LoaderFrame::kEnd;
         frame = receive(link)) {
      if (static_cast<LoaderFrame>(frame.type) != LoaderFrame::kContents)
        throw Malformed("a frame out of turn");
      out << frame.body;
    }
  });
  return request;
}

void LoadServer::follow(LoaderLink& link, LoadRequest& request) {
  constexpr auto kProgressPeriod = kLoaderHeartbeat / 2;
  for (protocol::Time told_at = now(); !stop_.raised();) {
    if (link.receive(0ms)) throw Malformed("a frame out of turn");
    std::unique_lock lock(request.mutex_);
    const bool has_news = request.changed_.wait_for(lock, told_at + kProgressPeriod - now(), [&] {
      return request.receipt_ || request.to_confirm_ > request.confirmed_;
    });
    const auto receipt = request.receipt_;
    const LoadProgress progress = request.progress_;
    lock.unlock();
    if (receipt) return link.send(LoaderFrame::kReceipt, encode_receipt(*receipt), kSendLimit);
    if (has_news) ask(link, request);
    if (now() - told_at < kProgressPeriod) continue;
    told_at = now();
    link.send(LoaderFrame::kProgress, pack(progress.step, progress.done, progress.total), kSendLimit);
  }
}

void LoadServer::ask(LoaderLink& link, LoadRequest& request) {
  std::unique_lock lock(request.mutex_);
  const protocol::Position position = request.to_confirm_;
  const protocol::Time asked_at = now();
  request.asked_at_ = asked_at;
  lock.unlock();
  const std::string question = pack(position.value);
  link.send(LoaderFrame::kConfirm, question, kSendLimit);
  std::optional<Frame> answer;
  while (!answer) {
    if (stop_.raised() || request.is_over()) return;
    answer = link.receive(kLoaderHeartbeat / 2);
  }
  if (static_cast<LoaderFrame>(answer->type) != LoaderFrame::kConfirm || answer->body != question)
    throw Malformed("a frame out of turn");
  lock.lock();
  request.confirmed_ = position;
  const protocol::Duration took = now() - asked_at;
  request.quickest_answer_ = std::min(request.quickest_answer_.value_or(took), took);
  request.asked_at_.reset();
  lock.unlock();
  asio::post(context_.io, context_.poll_soon);
  host::sleep_for(kQuestionPause);
}

}  // namespace gracetree::cluster
