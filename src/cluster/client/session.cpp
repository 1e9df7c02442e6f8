#include "cluster/client/session.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <asio/dispatch.hpp>
#include <asio/post.hpp>
#include <future>

#include "cluster/agent/identity/folder.hpp"
#include "cluster/agent/identity/silence.hpp"
#include "cluster/io/thread.hpp"
#include "cluster/protocol/config.hpp"
#include "gracetree/domain.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/service_thread.hpp"
#include "host/os/threads.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kTick = 50ms;
constexpr unsigned kWatchTicks = 10;
constexpr std::array<Session::Mark, 3> kMarks{&Progress::healthy, &Session::Marks::unhurried,
                                              &Progress::in_force};

/// A longer timeout would overflow a deadline.
ClientOptions bounded(ClientOptions options) {
  options.timeout = std::min(options.timeout, Client::kForever);
  return options;
}

Receipt receipt_of_wait(const Session::View& view, Session::Mark mark, Position position) {
  return {view.reached(mark, position) ? Outcome::kOk : Outcome::kUnknown, position};
}

}  // namespace

std::optional<Connection::Socket> connect_to_agent(asio::io_context& io, const fs::path& folder) {
  if (::access(folder.c_str(), F_OK) != 0 && errno == ENOENT) return std::nullopt;
  const File directory(folder, O_PATH | O_DIRECTORY);
  const auto endpoint = socket_in(directory);
  asio::local::stream_protocol::socket socket(io, endpoint.protocol());
  socket.non_blocking(true);  // A paused agent's backlog may be full.
  if (::connect(socket.native_handle(), endpoint.data(), static_cast<socklen_t>(endpoint.size())) == 0) {
    return Connection::Socket(std::move(socket));
  }
  if (errno == ENOENT || errno == ECONNREFUSED || errno == EAGAIN) return std::nullopt;
  throw_errno("reach the agent in", folder);
}

Session::Session(const Config& config, MemberIndex member, ClientOptions options)
    : folder_(config.directory_of(member)),
      cluster_(config.id),
      domain_(config.members.at(member).domain),
      owner_{.cluster = fmt::format("{:016x}", config.id), .member = config.members[member].name},
      on_coordinator_(member < config.coordinator_count()),
      longest_linger_(config.submit_period != 0us ? config.submit_period
                                                  : protocol::Config{}.submit_interval),
      options_(bounded(options)),
      stop_(options.stop != nullptr ? *options.stop : std::stop_token{}),
      ticker_(io_, kTick,
              [this] {
                if (!connection_) connect();
                if (watch_ticks_ > 0) --watch_ticks_;
                if (has_waiters() || blocked_for_force_ > 0) watch();
                requests_.tick(Clock::now());
                requests_.give_up(Clock::now(), Outcome::kNoQuorum);
              }),
      on_stop_(stop_, [this] { asio::post(io_, [this] { hang_up(); }); }) {
  coordinators_ = coordinators_in(config);
  const auto run = [this] {
    host::request_short_slice();
    connect();
    io_.run();
  };
  // With a real-time maker's core and priority, the thread might never run.
  thread_ = host::is_real_time() ? host::start_service("gt-client", host::service_cores({}), run)
                                 : start_thread<host::OwnThread>("gt-client", run);
}

Session::~Session() {
  asio::post(io_, [this] { end(); });
  thread_.join();
}

// Callbacks may make further requests, which are owed a receipt too.
void Session::end() {
  requests_.rewind();
  requests_.collect();
  requests_.give_up(Clock::time_point::max(), Outcome::kUnknown);
  while (requests_.collect() || has_waiters()) {
    requests_.give_up(Clock::time_point::max(), Outcome::kNotMember);
    end_waits();
  }
  io_.stop();
}

void Session::request(const Request& request, Client::Done&& done) {
  if (requests_.add(request, std::move(done))) asio::post(io_, [this] { collect(); });
}

void Session::collect() {
  if (!requests_.collect()) return;
  send_requests();
  linger_.expires_after(requests_.send_gap().among(agent_ ? agent_->hosts : 0, longest_linger_));
  linger_.async_wait([this](asio::error_code cancelled) {
    if (!cancelled) collect();
  });
}

void Session::send_requests() {
  if (view_.log_lost) return requests_.give_up(Clock::time_point::max(), Outcome::kLogLost);
  if (is_stopped()) return requests_.give_up(Clock::time_point::max(), Outcome::kNoQuorum);
  if (view_.membership == Membership::State::left)
    return requests_.give_up(Clock::time_point::max(), Outcome::kNotMember);
  if (view_.takes_records && agent_)
    requests_.send({connection_, trusted_incarnation_, view_.progress.accepted, agent_->feature_level});
}

void Session::when(Mark mark, Position position, Client::Done done) {
  asio::dispatch(io_, [this, mark, position, done = std::move(done)]() mutable {
    if (view_.settles(mark, position)) return done(receipt_of_wait(view_, mark, position));
    waiters(mark).add(position, std::move(done));
    watch();
  });
}

void Session::when_healthy(Position position, std::chrono::milliseconds allowance, Client::Done done) {
  if (allowance <= 0ms) return when(&Progress::healthy, position, std::move(done));
  asio::dispatch(io_, [this, position, allowance, done = std::move(done)]() mutable {
    const auto timer = std::make_shared<asio::steady_timer>(io_, std::min(allowance, Client::kForever));
    const auto once = [timer, first = std::make_shared<Client::Done>(std::move(done))](Receipt receipt) {
      timer->cancel();
      if (const Client::Done call = std::exchange(*first, nullptr)) call(receipt);
    };
    timer->async_wait([this, position, once](asio::error_code cancelled) {
      if (!cancelled) when(&Progress::healthy, position, once);
    });
    when(&Marks::unhurried, position, once);
  });
}

Waiters& Session::waiters(Mark mark) { return waiters_.at(std::ranges::find(kMarks, mark) - kMarks.begin()); }

bool Session::wait_until(Mark mark, Position position, std::chrono::milliseconds timeout) {
  const auto over = [mark, position](const View& view) { return view.settles(mark, position); };
  if (!over(view())) {
    ++blocked_for_force_;
    asio::post(io_, [this] { watch(); });
    wait(timeout, over);
    --blocked_for_force_;
  }
  return view().reached(mark, position);
}

void Session::watch() {
  if (watch_ticks_ > 0 || !connection_) return;
  watch_ticks_ = kWatchTicks;
  connection_->send(code(Local::kWatch), {});
}

void Session::end_waits() {
  for (const Mark mark : kMarks) {
    for (Waiters ending = std::exchange(waiters(mark), {}); !ending.empty();) {
      const auto [position, done] = ending.take_lowest();
      done({Outcome::kUnknown, position});
    }
  }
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
    const std::lock_guard lock(mutex_);
    throw Error(obstacle_.empty() ? explain_silence(folder_) : obstacle_);
  }
  auto answer = nlohmann::json::parse(future.get());
  if (!answer.contains("error")) return std::move(answer["result"]);
  const auto reason = answer["error"].get<std::string>();
  const bool is_older = reason.starts_with("this agent does not know the request");
  throw Error(is_older
                  ? reason + ", since it runs an earlier release; upgrade it, or go through another member"
                  : reason);
}

Session::View Session::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

bool Session::wait(std::chrono::milliseconds timeout, const std::function<bool(const View&)>& reached) {
  const host::CancellationHeld held;
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, std::min(timeout, Client::kForever), [&] { return reached(view_); });
}

bool Session::domain_admits_readers() const {
  try {
    const auto domain = Domain::open(domain_, {.create = false, .housekeeping = false, .log_reports = false});
    const auto owner = domain.owner();
    return owner && owner->cluster == owner_.cluster && owner->member == owner_.member &&
           owner->domain == domain.id() && domain.membership().state == Membership::State::joined;
  } catch (const std::exception&) {
    return false;
  }
}

void Session::connect() {
  if (is_stopped()) return hang_up();
  std::string obstacle;
  try {
    if (auto socket = connect_to_agent(io_, folder_)) {
      // Two cluster files may name one folder.
      FolderIdentity::read_own(folder_, cluster_, owner_.member);
      connection_ = std::make_shared<Connection>(std::move(*socket), std::nullopt, kMaxFrameBytes);
    }
  } catch (const std::exception& error) {
    obstacle = error.what();  // Tried again at the next tick.
  }
  {
    const std::lock_guard lock(mutex_);
    obstacle_ = std::move(obstacle);
  }
  if (!connection_) return;
  connection_->start({.frame = [this](Connection&, Frame frame) { receive(frame); },
                      .caught_up = [this] { send_requests(); },
                      .closed = [this](Connection&, const std::string&) { disconnected(); }});
  // The agent's refusal has to come before the timeout, whose only answer is kUnknown.
  const auto wait = options_.wait_for_room ? options_.timeout * 7 / 8 : 0ms;
  connection_->send(code(Local::kHello), pack(kLocalWireVersion, client_, wait.count()));
  for (const auto& [id, call] : calls_) connection_->send(code(Local::kCall), pack(id), call.text);
}

void Session::disconnected() {
  connection_.reset();
  agent_.reset();
  watch_ticks_ = 0;
  if (trust_ != Trust::kLogLost) trust_ = Trust::kNone;
  update_view();
}

void Session::hang_up() {
  if (connection_) connection_->close();
  disconnected();
  send_requests();
  for (const auto& [id, call] : std::exchange(calls_, {}))
    call.answered(to_text({{"error", "the client has been stopped"}}));
}

void Session::receive(Frame frame) {
  if (frame.type == code(Local::kState)) return note_state(AgentState::decode(frame.body));
  if (frame.type == code(Local::kReceipts)) return note_receipts(Receipts::decode(frame.body));
  if (frame.type == code(Local::kLogCheck)) return note_log_check(frame.body);
  if (auto call = calls_.extract(take<std::uint64_t>(frame.body))) call.mapped().answered(frame.body);
}

// The agent tells of its progress only after the receipts, and may end in between. A later log must hold what
// they confirmed all the same.
void Session::note_receipts(const Receipts& receipts) {
  if (receipts.count > 0 && trust_ == Trust::kConfirmed) {
    const std::lock_guard lock(mutex_);
    view_.progress.accepted = std::max(view_.progress.accepted, receipts[receipts.count - 1].position);
  }
  requests_.settle(receipts);
}

void Session::note_state(const AgentState& state) {
  agent_ = state;
  if (state.history == 0 && trust_ != Trust::kLogLost) trust_ = Trust::kNone;
  if (state.history != 0 && trust_ == Trust::kNone) {
    // A replica takes only batches that extend its own, so one incarnation has one history.
    const bool same_replica = !on_coordinator_ && state.incarnation == trusted_incarnation_;
    trust_ = history_ == 0 || same_replica ? Trust::kConfirmed : Trust::kAsked;
    if (trust_ == Trust::kAsked)
      connection_->send(code(Local::kCheckLog), pack(history_, view_.progress.accepted));
  }
  update_view();
}

void Session::note_log_check(std::string_view answer) {
  if (trust_ != Trust::kAsked) return;
  const bool extends = take<std::uint8_t>(answer) != 0;
  const bool forgotten = !extends && !answer.empty() && take<std::uint8_t>(answer) != 0;
  trust_ = extends || forgotten ? Trust::kConfirmed : Trust::kLogLost;
  if (forgotten) {
    const std::lock_guard lock(mutex_);
    view_.unconfirmed.push_back(view_.progress);
  }
  update_view();
}

void Session::update_view() {
  View view{.log_lost = trust_ == Trust::kLogLost,
            .progress = view_.progress,
            .left_out = view_.left_out,
            .unconfirmed = view_.unconfirmed};
  if (agent_) view.membership = agent_->membership;
  if (agent_) view.feature_level = agent_->feature_level;
  // A coordinator is no member either, but follows the log.
  view.ended =
      view.log_lost || is_stopped() || (view.membership == Membership::State::left && !on_coordinator_);
  if (agent_ && trust_ == Trust::kConfirmed) {
    view.takes_records = agent_->takes_records;
    if (trusted_incarnation_ != agent_->incarnation) trusted_incarnation_ = agent_->incarnation;
    history_ = agent_->history;
    // A restarted agent may know less than the last one did.
    for (const auto mark : {&Progress::accepted, &Progress::applied, &Progress::in_force, &Progress::freed,
                            &Progress::healthy}) {
      view.progress.*mark = std::max(view.progress.*mark, agent_->progress.*mark);
    }
    view.progress.unhurried = std::max(view.progress.unhurried, agent_->progress.healthy);
    // The names travel with the position, so they also outlast the agent that gave them.
    if (agent_->punctual.through > view.progress.healthy) {
      view.progress.healthy = agent_->punctual.through;
      view.left_out = agent_->punctual.left_out;
    }
    if (view.progress.unhurried == view.progress.healthy) view.left_out.clear();
  }
  if (!view.takes_records) requests_.rewind();
  {
    const std::lock_guard lock(mutex_);
    view_ = view;
  }
  changed_.notify_all();
  for (const Mark mark : kMarks) {
    for (Waiters& waiting = waiters(mark); !waiting.empty() && view.settles(mark, waiting.lowest());) {
      const auto [position, done] = waiting.take_lowest();
      done(receipt_of_wait(view, mark, position));
    }
  }
}

}  // namespace gracetree::cluster
