#include "cluster/client/requests.hpp"

#include <algorithm>

#include "cluster/io/thread.hpp"

namespace gracetree::cluster {
namespace {

/// A bundle takes no more requests once it is this large.
constexpr std::size_t kBundleBytes = 64 << 10;
static_assert(kBundleBytes + kMaxRecordBytes < kMaxRequestFrameBytes);
constexpr std::size_t kSpareBundles = 16;
/// A window that nothing renews is lifted, so that the agent can give the true cause of a long wait.
constexpr std::chrono::milliseconds kWindowLife{500};

/// The client's thread was the last to use a spare bundle, and each unlock would wait for a store to it.
void prefetch_past_end(const auto& items) {
  constexpr std::size_t kAhead = 256 / sizeof(items[0]);
  if (items.size() + kAhead < items.capacity()) prefetch_to_write(items.data() + items.size() + kAhead);
}

}  // namespace

bool ClientRequests::add(const Request& request, Client::Done&& done) {
  if (!done) done = [](Receipt) {};
  // Expedited requests are refused first, so that they never take the last of the room.
  const bool expedited = request.kind == Request::Kind::kExpedite;
  std::size_t most = options_.max_in_flight - (expedited ? options_.max_in_flight / 2 : 0);
  std::unique_lock lock(mutex_);
  // A single place cannot be split, so an expedited request only borrows it.
  if (most == 1 && last_was_expedited_ && !expedited) ++most;
  const bool is_record = request.kind == Request::Kind::kSubmit;
  const bool sheds = is_record && unanswered_records_ >= window_;
  if (sheds || unanswered_ >= most || unanswered_bytes_ >= kMaxUnansweredBytes) {
    shed_ += sheds ? 1 : 0;
    const bool wakes = sheds && !std::exchange(watched_, true);
    lock.unlock();
    done({Outcome::kBusy});
    return wakes;
  }
  last_was_expedited_ = expedited;
  const FeatureLevel needs = request.submission.needs > allowed_ ? request.submission.needs : FeatureLevel{};
  if (gathered_.empty() || gathered_.back().sent_after || gathered_.back().bytes.size() >= kBundleBytes ||
      gathered_.back().needs != needs)
    begin_bundle();
  ++next_request_;
  Bundle& bundle = gathered_.back();
  bundle.needs = needs;
  const std::size_t before = bundle.bytes.size();
  request.append_to(bundle.bytes);
  bundle.callbacks.push_back(std::move(done));
  prefetch_past_end(bundle.bytes);
  prefetch_past_end(bundle.callbacks);
  bundle.is_record.push_back(is_record);
  ++bundle.unanswered;
  unanswered_records_ += is_record ? 1 : 0;
  unanswered_bytes_ += bundle.bytes.size() - before;
  const bool alone = ++unanswered_ == 1;
  if (alone && send_alone(bundle)) return false;
  return !std::exchange(watched_, true) || alone || (expedited && !std::exchange(hurried_, true));
}

void ClientRequests::begin_bundle() {
  gathered_.push_back({.began = Clock::now(), .first = next_request_});
  if (spare_.empty()) return;
  gathered_.back().bytes = std::move(spare_.back().bytes);
  gathered_.back().callbacks = std::move(spare_.back().callbacks);
  gathered_.back().is_record = std::move(spare_.back().is_record);
  spare_.pop_back();
}

// A forked child has its parent's socket, and would use its numbers.
bool ClientRequests::send_alone(Bundle& bundle) {
  if (!route_ || bundle.needs > route_->feature_level || ::getpid() != process_) return false;
  const RequestsHeader header{.incarnation = route_->to, .first = bundle.first};
  if (!route_->connection->send_now(code(Local::kRequests), header.encode(), bundle.bytes)) return false;
  bundle.sent_after = route_->log_end;
  return true;
}

void ClientRequests::take_first_gathered() {
  bundles_.push_back(std::move(gathered_.front()));
  gathered_.pop_front();
  if (bundles_.back().sent_after) unsent_ = bundles_.size();  // All before it have their answers.
}

void ClientRequests::collect_sent() {
  const std::lock_guard lock(mutex_);
  if (!gathered_.empty() && gathered_.front().sent_after) take_first_gathered();
}

bool ClientRequests::collect() {
  const std::lock_guard lock(mutex_);
  watched_ = !gathered_.empty() || shed_ > 0;
  shed_untold_ += std::exchange(shed_, 0);
  hurried_ = false;
  while (!gathered_.empty()) take_first_gathered();
  return watched_;
}

void ClientRequests::send(const Route& route) {
  Connection& connection = *route.connection;
  if (unsent_ < bundles_.size()) set_route(std::nullopt);
  if (shed_untold_ > 0) connection.send(code(Local::kShed), pack(std::exchange(shed_untold_, 0)));
  for (; unsent_ < bundles_.size() && connection.queued_bytes() < kMaxUnansweredBytes; ++unsent_) {
    Bundle& bundle = bundles_[unsent_];
    if (bundle.unanswered == 0) continue;
    if (bundle.sent_after) {
      send_unanswered(bundle, connection, route.to);
    } else if (bundle.needs > route.feature_level) {
      settle(bundle,
             {bundle.first, static_cast<std::uint32_t>(bundle.callbacks.size()), {Outcome::kNeedsUpgrade}});
    } else {
      bundle.sent_after = route.log_end;
      connection.send(
          code(Local::kRequests),
          RequestsHeader{.incarnation = route.to, .first = bundle.first, .waited_ms = waited_ms(bundle)}
              .encode(),
          bundle.bytes);
    }
  }
  drop_answered();
  connection.flush();
  if (connection.queued_bytes() == 0) set_route(route);
}

void ClientRequests::rewind() {
  set_route(std::nullopt);
  collect_sent();
  unsent_ = 0;
}

void ClientRequests::set_route(std::optional<Route> route) {
  const std::lock_guard lock(mutex_);
  if (route) allowed_ = route->feature_level;
  route_ = std::move(route);
}

std::uint32_t ClientRequests::waited_ms(const Bundle& bundle) {
  const auto waited = std::chrono::floor<std::chrono::milliseconds>(Clock::now() - bundle.began);
  return static_cast<std::uint32_t>(std::min<std::int64_t>(waited.count(), UINT32_MAX));
}

// A request that was refused must not be sent again, since it could then be accepted.
void ClientRequests::send_unanswered(const Bundle& bundle, Connection& connection, Incarnation to) {
  std::string_view rest = bundle.bytes;
  for (std::size_t next = 0; next < bundle.callbacks.size();) {
    const RequestsHeader header{to, bundle.first + next, true, bundle.sent_after.value_or(Position{}),
                                waited_ms(bundle)};
    const std::string_view from = rest;
    const bool unanswered = bool(bundle.callbacks[next]);
    for (; next < bundle.callbacks.size() && bool(bundle.callbacks[next]) == unanswered; ++next)
      Request::take_from(rest);
    if (unanswered)
      connection.send(code(Local::kRequests), header.encode(), from.substr(0, from.size() - rest.size()));
  }
}

void ClientRequests::settle(const Receipts& receipts) {
  collect_sent();
  auto bundle = std::ranges::partition_point(
      bundles_, [&](const Bundle& each) { return each.first + each.callbacks.size() <= receipts.request; });
  if (bundle != bundles_.end() && bundle->first == receipts.request && receipts.first.position != Position{})
    send_gap_.note_answer(std::chrono::ceil<protocol::Duration>(Clock::now() - bundle->began));
  std::size_t records = 0;
  for (; bundle != bundles_.end() && bundle->first < receipts.request + receipts.count; ++bundle)
    records += settle(*bundle, receipts);
  drop_answered();
  fit_window(receipts, records);
}

// The window grows until records again wait too long at the agent, so the agent never runs dry.
void ClientRequests::fit_window(const Receipts& receipts, std::size_t records) {
  const std::lock_guard lock(mutex_);
  if (receipts.overload) {
    overloaded_at_ = Clock::now();
    window_ = std::min(window_, std::max<std::size_t>(unanswered_records_, 1));
  } else if (window_ != SIZE_MAX && receipts.first.position != Position{}) {
    window_ += (records + 1) / 2;
  }
}

void ClientRequests::tick(Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  if (now - overloaded_at_ > kWindowLife) window_ = SIZE_MAX;
}

std::size_t ClientRequests::settle(Bundle& bundle, const Receipts& receipts) {
  const std::uint64_t begin = std::max(bundle.first, receipts.request);
  const std::uint64_t end =
      std::min(bundle.first + bundle.callbacks.size(), receipts.request + receipts.count);
  const auto callbacks = std::span(bundle.callbacks).subspan(begin - bundle.first, end - begin);
  std::size_t count = 0;
  std::size_t records = 0;
  for (std::size_t each = begin - bundle.first; each < end - bundle.first; ++each) {
    if (!bundle.callbacks[each]) continue;
    ++count;
    records += bundle.is_record[each] ? 1 : 0;
  }
  if (count == 0) return 0;
  bundle.unanswered -= count;
  {
    // First, so that a callback finds room for a request of its own.
    const std::lock_guard lock(mutex_);
    unanswered_ -= count;
    unanswered_records_ -= records;
    if (bundle.unanswered == 0) unanswered_bytes_ -= bundle.bytes.size();
  }
  std::uint64_t index = begin - receipts.request;
  for (auto& callback : callbacks) {
    if (const auto done = std::exchange(callback, nullptr)) done(receipts[index]);
    end_forked_child();
    ++index;
  }
  if (bundle.unanswered == 0 && &bundle != &bundles_.front()) std::string().swap(bundle.bytes);
  return records;
}

void ClientRequests::drop_answered() {
  for (; !bundles_.empty() && bundles_.front().unanswered == 0; bundles_.pop_front()) {
    if (unsent_ > 0) --unsent_;
    Bundle& bundle = bundles_.front();
    bundle.bytes.clear();
    bundle.callbacks.clear();
    bundle.is_record.clear();
    const std::lock_guard lock(mutex_);
    if (spare_.size() < kSpareBundles && bundle.bytes.capacity() <= 2 * kBundleBytes)
      spare_.push_back(std::move(bundle));
  }
}

void ClientRequests::give_up(Clock::time_point through, Outcome if_never_sent) {
  collect_sent();
  const auto timeout = std::min(options_.timeout, Client::kForever);
  for (; !bundles_.empty() && bundles_.front().began + timeout <= through; drop_answered()) {
    Bundle& bundle = bundles_.front();
    settle(bundle, {bundle.first,
                    static_cast<std::uint32_t>(bundle.callbacks.size()),
                    {bundle.sent_after ? Outcome::kUnknown : if_never_sent}});
  }
}

}  // namespace gracetree::cluster
