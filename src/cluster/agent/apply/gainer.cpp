#include "cluster/agent/apply/gainer.hpp"

#include "cluster/agent/apply/replica_failure.hpp"
#include "cluster/files/background.hpp"
#include "host/os/bulk_work.hpp"
#include "host/read/exemption.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr auto kOfferPoll = 25ms;
/// A coordinator may have to write the checkpoint first, and rests after each.
constexpr auto kLongestWaitForOffer = 60s;
constexpr auto kPauseAfterFailure = 1s;

}  // namespace

struct Gainer::Attempt {
  ~Attempt() {
    stop.raise();
    stop_source.request_stop();
    if (thread.joinable()) thread.join();
  }

  StopFlag stop;
  std::stop_source stop_source;
  std::vector<protocol::LogPoint>
      points;  // Applied since the attempt began, until the checkpoint's is found.
  bool is_of_own_history = false;

  std::mutex mutex;  // Guards the next five.
  std::condition_variable_any served;
  protocol::LogPoint checkpoint;
  const std::function<void()>* work = nullptr;
  std::exception_ptr failure;
  bool is_over = false;

  std::thread thread;
};

Gainer::~Gainer() = default;

void Gainer::cancel() {
  attempt_.reset();
  if (must_end_) replica_.end_gaining();
  must_end_ = false;
}

void Gainer::step(const protocol::LogPoint& applied) {
  if (attempt_) {
    if (attempt_->is_of_own_history) attempt_->points.clear();
    attempt_->points.push_back(applied);
    std::unique_lock lock(attempt_->mutex);
    if (attempt_->work != nullptr && attempt_->checkpoint.batches <= applied.batches) serve(*attempt_);
    if (!attempt_->is_over) return;
  }
  cancel();
  if (!replica_.begin_gaining()) return;
  must_end_ = true;
  auto next = std::make_shared<Attempt>();
  next->points = {applied};
  next->thread =
      start_thread("gt-gain", [this, &attempt = *next, applied] { run(attempt, applied.position); });
  attempt_ = std::move(next);
}

void Gainer::serve(Attempt& attempt) {
  try {
    if (!attempt.is_of_own_history && std::ranges::count(attempt.points, attempt.checkpoint) == 0)
      throw Error("the checkpoint is of another history");
    attempt.is_of_own_history = true;
    (*attempt.work)();
  } catch (...) {
    attempt.failure = std::current_exception();
  }
  attempt.work = nullptr;
  attempt.served.notify_one();
}

void Gainer::run(Attempt& attempt, protocol::Position at_least) {
  host::exempt_this_thread();
  work_in_background(context_);
  const host::BulkWork bulk;
  Checkpoints checkpoints(context_, files_, attempt.stop);
  const auto find = [&] {
    for (const auto until = std::chrono::steady_clock::now() + kLongestWaitForOffer;;) {
      try {
        return checkpoints.find(at_least);
      } catch (const Error&) {
        if (std::chrono::steady_clock::now() > until || !attempt.stop.sleep(kOfferPoll)) throw;
      }
    }
  };
  try {
    checkpoints.load_parts(find(), std::bind_front(&Gainer::gain_from, this, std::ref(attempt)));
    problem_.clear();
  } catch (...) {
    const std::string problem = current_failure();
    if (!attempt.stop.raised() && std::exchange(problem_, problem) != problem)
      context_.log.warn("cannot gain what is placed on this host: {}", problem);
    attempt.stop.sleep(kPauseAfterFailure);
  }
  {
    const std::lock_guard lock(attempt.mutex);
    attempt.is_over = true;
  }
  wake_();
}

void Gainer::gain_from(Attempt& attempt, const CheckpointHeader& header, std::istream& snapshot) {
  const std::stop_token stop = attempt.stop_source.get_token();
  const auto on_replicas_thread = [&](const std::function<void()>& work) {
    std::unique_lock lock(attempt.mutex);
    attempt.checkpoint = header.point;
    attempt.work = &work;
    lock.unlock();
    wake_();
    lock.lock();
    if (!attempt.served.wait(lock, stop, [&] { return attempt.work == nullptr; })) {
      attempt.work = nullptr;
      throw Error("the attempt was ended");
    }
    if (attempt.failure) std::rethrow_exception(std::exchange(attempt.failure, nullptr));
  };
  replica_.gain(snapshot, {to_public(header.point.position), on_replicas_thread,
                           [&](Part part) { set_last_load_(header.last_loads.of(part)); }, stop});
}

}  // namespace gracetree::cluster
