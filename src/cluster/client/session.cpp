#include "cluster/client/session.hpp"

#include <fcntl.h>

#include <asio/dispatch.hpp>
#include <asio/post.hpp>
#include <future>

#include "cluster/io/thread.hpp"
#include "cluster/protocol/config.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kTick = 50ms;

constexpr std::uint8_t code(Local type) { return static_cast<std::uint8_t>(type); }

}  // namespace

Connection::Socket connect_to_agent(asio::io_context& io, const fs::path& folder) {
  const File directory(folder, O_PATH | O_DIRECTORY);
  const auto endpoint = socket_in(directory);
  asio::local::stream_protocol::socket socket(io, endpoint.protocol());
  socket.non_blocking(true);  // A paused agent's backlog may be full.
  if (::connect(socket.native_handle(), endpoint.data(), static_cast<socklen_t>(endpoint.size())) != 0) {
    throw_errno("reach the agent in", folder);
  }
  return {std::move(socket)};
}

Session::Session(const Config& config, MemberIndex member, ClientOptions options)
    : folder_(config.directory_of(member)),
      on_coordinator_(member < config.coordinator_count()),
      linger_for_(config.submit_period != 0us ? config.submit_period : protocol::Config{}.submit_interval),
      options_(options),
      ticker_(io_, kTick, [this] {
        if (!connection_) connect();
        give_up(Clock::now(), Outcome::kNoQuorum);
      }) {
  thread_ = start_thread("gt-client", [this] {
    connect();
    io_.run();
    take_inbox();
    while (!requests_.empty()) settle(requests_.begin(), {Outcome::kUnknown});
    abandon_waits();
  });
}

Session::~Session() {
  asio::post(io_, [this] { io_.stop(); });
  thread_.join();
}

void Session::request(Local type, std::string body, Urgency urgency, Client::Done done) {
  std::unique_lock lock(mutex_);
  if (in_flight_ >= options_.max_in_flight) {
    lock.unlock();
    return done({Outcome::kBusy});
  }
  const bool alone = ++in_flight_ == 1;
  inbox_.push_back({type, std::move(body), std::move(done), Clock::now() + options_.timeout});
  const bool wake = !std::exchange(inbox_watched_, true) || alone || urgency == Urgency::kExpedited;
  lock.unlock();
  if (wake) asio::post(io_, [this] { take_inbox(); });
}

void Session::take_inbox() {
  std::vector<Request> taken;
  {
    const std::lock_guard lock(mutex_);
    taken.swap(inbox_);
    inbox_watched_ = !taken.empty();
  }
  if (taken.empty()) return;
  for (auto& request : taken) requests_.emplace_hint(requests_.end(), ++last_request_, std::move(request));
  send_requests();
  linger_.expires_after(linger_for_);
  linger_.async_wait([this](asio::error_code cancelled) {
    if (!cancelled) take_inbox();
  });
}

void Session::send_requests() {
  if (standing_ == Standing::kOutside) give_up(Clock::time_point::max(), Outcome::kNotMember);
  if (standing_ != Standing::kMember) return;
  for (auto next = requests_.upper_bound(sent_through_); next != requests_.end(); ++next) {
    if (connection_->queued_bytes() > kMaxFrameBytes) return;
    connection_->send(code(next->second.type),
                      pack(next->first, static_cast<std::uint8_t>(next->second.ever_sent)),
                      next->second.body);
    next->second.ever_sent = true;
    sent_through_ = next->first;
  }
}

void Session::settle(Requests::iterator request, Receipt receipt) {
  const auto done = std::move(request->second.done);
  requests_.erase(request);
  {
    const std::lock_guard lock(mutex_);
    --in_flight_;
  }
  done(receipt);
}

void Session::give_up(Clock::time_point through, Outcome if_never_sent) {
  while (!requests_.empty() && requests_.begin()->second.deadline <= through) {
    settle(requests_.begin(), {requests_.begin()->second.ever_sent ? Outcome::kUnknown : if_never_sent});
  }
}

void Session::when_in_force(Position position, Client::Done done) {
  asio::dispatch(io_, [this, position, done = std::move(done)]() mutable {
    if (position <= progress_.in_force) return done({Outcome::kOk, position});
    if (has_left(standing_)) return done({Outcome::kUnknown, position});
    waiting_for_force_.emplace(position, std::move(done));
  });
}

void Session::abandon_waits() {
  for (auto& [position, done] : std::exchange(waiting_for_force_, {})) done({Outcome::kUnknown, position});
}

nlohmann::json Session::call(const nlohmann::json& request) {
  const auto id = random_id();
  const auto promise = std::make_shared<std::promise<std::string>>();
  auto future = promise->get_future();
  asio::post(io_, [this, id, promise, text = to_text(request)] {
    calls_[id] = {text, [promise](std::string_view answer) { promise->set_value(std::string(answer)); }};
    if (connection_) connection_->send(code(Local::kCall), pack(id), text);
  });
  if (future.wait_for(options_.timeout) != std::future_status::ready) {
    asio::post(io_, [this, id] { calls_.erase(id); });
    throw Error("the agent in " + folder_.string() + " does not answer");
  }
  auto answer = nlohmann::json::parse(future.get());
  if (answer.contains("error")) throw Error(answer["error"].get<std::string>());
  return std::move(answer["result"]);
}

Progress Session::progress() const {
  const std::lock_guard lock(mutex_);
  return progress_;
}

bool Session::wait(std::chrono::milliseconds timeout,
                   const std::function<bool(Standing, const Progress&)>& reached) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, std::min(timeout, Client::kForever),
                           [&] { return reached(standing_, progress_); });
}

void Session::connect() {
  try {
    connection_ = std::make_shared<Connection>(connect_to_agent(io_, folder_), std::nullopt, kMaxFrameBytes);
  } catch (const std::exception&) {
    return;  // Tried again at the next tick.
  }
  connection_->start({.frame = [this](Connection&, Frame frame) { receive(frame); },
                      .caught_up = [this] { send_requests(); },
                      .closed = [this](Connection&, const std::string&) { disconnected(); }});
  connection_->send(code(Local::kHello), pack(kLocalWireVersion, client_));
  for (const auto& [id, call] : calls_) connection_->send(code(Local::kCall), pack(id), call.text);
}

void Session::disconnected() {
  connection_.reset();
  sent_through_ = 0;
  const std::lock_guard lock(mutex_);
  standing_ = Standing::kCatchingUp;
}

void Session::receive(Frame frame) {
  if (frame.type == code(Local::kProgress)) return note_progress(frame.body);
  const auto id = take<std::uint64_t>(frame.body);
  if (frame.type == code(Local::kVerdict)) {
    const Receipt receipt{take<Outcome>(frame.body),
                          take<Position>(frame.body),
                          {take<std::uint32_t>(frame.body), take<std::uint64_t>(frame.body)}};
    if (const auto request = requests_.find(id); request != requests_.end()) settle(request, receipt);
  } else if (auto call = calls_.extract(id)) {
    call.mapped().answered(frame.body);
  }
}

void Session::note_progress(std::string_view body) {
  const auto standing = take<Standing>(body);
  if (standing != Standing::kMember) sent_through_ = 0;
  {
    const std::lock_guard lock(mutex_);
    standing_ = standing;
    // A restarted agent may know less than the last one did.
    for (auto* known : {&progress_.accepted, &progress_.applied, &progress_.in_force, &progress_.freed}) {
      *known = std::max(*known, take<Position>(body));
    }
  }
  changed_.notify_all();
  while (!waiting_for_force_.empty() && waiting_for_force_.begin()->first <= progress_.in_force) {
    const auto waiter = waiting_for_force_.extract(waiting_for_force_.begin());
    waiter.mapped()({Outcome::kOk, waiter.key()});
  }
  if (has_left(standing)) abandon_waits();
}

}  // namespace gracetree::cluster
