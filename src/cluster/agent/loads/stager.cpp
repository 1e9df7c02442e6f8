#include "cluster/agent/loads/stager.hpp"

#include "cluster/agent/apply/replica_failure.hpp"
#include "cluster/files/background.hpp"
#include "host/os/bulk_work.hpp"
#include "host/read/exemption.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kPoll = 20ms;
/// Longer than any way round a failed source takes.
constexpr auto kLongestStall = 30s;

}  // namespace

Stager::Stager(Context& context, const Domain& domain, Replica& replica, FileFetcher& fetcher,
               LoadState& state, std::function<void()> ended)
    : context_(context),
      domain_(domain),
      replica_(replica),
      fetcher_(fetcher),
      state_(state),
      ended_(std::move(ended)),
      thread_(start_thread("gt-stage", [this] { run(); })) {}

Stager::~Stager() {
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  stop_building_.request_stop();
  changed_.notify_all();
  thread_.join();
}

StagedFile Stager::describe(const protocol::Stage& stage) {
  const auto header = LoadHeader::of(stage);
  return {LoadId{stage.load.value},
          stage.file.bytes,
          header.application,
          header.rolls_back != protocol::Position{},
          {},
          stage.part,
          LogTime(std::chrono::milliseconds(stage.time_ms)),
          stage.feature_level};
}

void Stager::want(std::optional<protocol::Stage> stage) { wanted_ = std::move(stage); }

void Stager::advance() {
  const protocol::LoadId wanted = wanted_ ? wanted_->load : protocol::LoadId{};
  std::unique_lock lock(mutex_);
  if (building_) {
    const bool unwanted = building_->load != wanted;
    lock.unlock();
    if (unwanted) stop_building_.request_stop();
    return;
  }
  if (wanted_ && status_.load == wanted) return;
  lock.unlock();
  if (state_.staged != wanted.value) discard();
  if (!wanted_) return;
  state_.staged = wanted.value;
  bytes_read_ = 0;
  is_live_ = wanted_->loads_before != 0 || replica_.has_data();
  lock.lock();
  stop_building_ = {};
  building_ = wanted_;
  status_ = {.load = wanted};
  changed_.notify_all();
}

bool Stager::require(const protocol::Stage& stage, const std::function<bool()>& give_up) {
  want(stage);
  required_ = stage.load.value;
  for (;;) {
    advance();
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kPoll, [this] { return !building_; });
    if (!building_ && status_.load == stage.load) {
      if (status_.ready) return true;
      throw Error(std::exchange(status_, {}).failure);
    }
    lock.unlock();
    if (give_up()) return false;
  }
}

void Stager::doubt() {
  const std::lock_guard lock(mutex_);
  status_ = {};
}

void Stager::finish(bool took_effect) {
  wanted_.reset();
  if (!took_effect) return advance();
  state_.staged = 0;
  doubt();
}

void Stager::drop() {
  stop_building_.request_stop();
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return !building_; });
  lock.unlock();
  discard();
}

void Stager::discard() {
  doubt();
  if (state_.staged != 0) replica_.discard(LoadId{state_.staged.load()});
  state_.staged = 0;
}

Stager::Status Stager::status() const {
  const std::lock_guard lock(mutex_);
  Status status = status_;
  status.bytes_read = bytes_read_;
  return status;
}

void Stager::run() {
  host::exempt_this_thread();
  work_in_background(context_);
  if (context_.is_coordinator()) give_way();
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return building_ || closing_; });
    if (closing_) return;
    const protocol::Stage stage = *building_;
    const std::stop_token stop = stop_building_.get_token();
    lock.unlock();
    std::string failure = build(stage, stop);
    const std::uint64_t needed = context_.is_coordinator() && failure.empty() ? bytes_on_a_host() : 0;
    lock.lock();
    building_.reset();
    status_ = stop.stop_requested() ? Status{} : Status{stage.load, failure.empty(), std::move(failure)};
    status_.needed_bytes = needed;
    changed_.notify_all();
    lock.unlock();
    ended_();
    lock.lock();
  }
}

std::uint64_t Stager::bytes_on_a_host() const {
  if (const std::uint64_t stated = replica_.staged_bytes_on_a_host(); stated != 0) return stated;
  const HeapUsage used = domain_.heap_usage();
  return used.region_bytes + used.block_bytes + used.fragmented_bytes;
}

// Returns why it failed, or nothing.
std::string Stager::build(const protocol::Stage& stage, const std::stop_token& stop) {
  std::atomic<bool> is_forgone = false;
  const auto patience = [&](std::chrono::milliseconds stalled) {
    if (stop.stop_requested() || is_forgone) throw Error("the load is over");
    if (stalled > kLongestStall) throw Error("no member sends it the file");
  };
  std::optional<host::BulkWork> bulk;
  if (is_live_) bulk.emplace();
  std::string failure;
  try {
    const auto contents = fetcher_.open(stage.file, patience, &bytes_read_);
    StagedFile file = describe(stage);
    file.is_next = [&] { return required_ == stage.load.value; };
    file.forgo = [&] { is_forgone = true; };
    if (replica_.stage(file, *contents, stop) != Readiness::kReady)
      failure = "it is short of memory for the file";
    // A replica that caught the stream's exception must not take a part of the file for the whole.
    if (!is_forgone) contents->rethrow_failure();
  } catch (...) {
    failure = current_failure();
  }
  if (!failure.empty() && !stop.stop_requested()) context_.log.warn("cannot stage a file: {}", failure);
  return failure;
}

}  // namespace gracetree::cluster
