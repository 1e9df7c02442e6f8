// The applier's work with files: switches, rollback images and checkpoints.
#include <asio/post.hpp>

#include "cluster/agent/apply/applier.hpp"
#include "cluster/agent/apply/replica_failure.hpp"
#include "cluster/agent/apply/unconfirmed_replica.hpp"
#include "cluster/agent/identity/membership.hpp"
#include "cluster/files/abandoned_log.hpp"

namespace gracetree::cluster {
namespace {

/// Other members may have dropped a cached checkpoint long ago, and the newest is the surer way.
constexpr std::chrono::milliseconds kCacheRepairWait{250};
/// A replica that nobody reads waits this long for more of a switch's file before it asks for a checkpoint.
constexpr std::chrono::seconds kSwitchFileWait{5};

constexpr std::chrono::milliseconds kReaderWait{100};

constexpr const char* kWriteCheckpoint = "write a checkpoint";

/// Measures by its thread's CPU time. Time spent waiting counts for less, since on a busy core that thread
/// mostly waits for its turn.
class CostMeter {
 public:
  [[nodiscard]] protocol::Duration cost() const {
    const auto waited = std::chrono::steady_clock::now() - began_;
    return std::chrono::duration_cast<protocol::Duration>(
        std::max(cpu_time() - cpu_began_, waited / kDiscount));
  }

 private:
  static constexpr int kDiscount = 8;

  static std::chrono::nanoseconds cpu_time() {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  std::chrono::nanoseconds cpu_began_ = cpu_time();
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
};

}  // namespace

void Applier::stage(std::optional<protocol::Stage> stage) {
  enqueue([this, stage = std::move(stage)] {
    stager_.want(stage);
    advance_staging();
  });
}

void Applier::note_left() {
  has_left_ = true;
  unread_ = 0;  // Its last join admits no more readers.
  enqueue([this] {
    if (resume_.started > resume_.finished) return;  // A switch that has begun keeps what was built for it.
    stager_.want(std::nullopt);
    advance_staging();
  });
}

void Applier::note_following() {
  has_left_ = false;
  if (gainer_) enqueue([this] { gain_parts(); });
}

void Applier::gain_parts() {
  if (!gainer_ || stop_.raised() || resume_.restoring != 0 ||
      resume_.started > resume_.point().position.value)
    return;
  try {
    gainer_->step(resume_.point());
  } catch (...) {
    context_.log.warn("cannot gain what is placed on this host: {}", current_failure());
  }
  if (cache_ != nullptr) cache_->note_partial(!partial_->holds_all());
}

void Applier::advance_staging() {
  if (resume_.restoring != 0) return;
  retry_until_done("discard a staged file", [this] {
    call_ = "discard";
    stager_.advance();
  });
}

void Applier::switch_to(const protocol::Stage& stage, Record& record) {
  const protocol::Position position{static_cast<std::uint64_t>(record.position)};
  const StagedFile file = Stager::describe(stage);
  call_ = nullptr;

  // This replica is then a coordinator's, or its host has yet to apply its own join, or is named as behind.
  const auto is_gone = [&] { return trimmed_ >= position.value && !files_.store.is_whole(stage.file); };
  // Nobody keeps the file for a host that has left, and a join waits for the applier unless it is failing.
  const auto give_up_if_left = [&] {
    if (!has_left_ || record.interrupted || files_.store.is_whole(stage.file)) return;
    stager_.want(std::nullopt);
    stager_.advance();
    throw Error("the host left before it had the load's file");
  };
  give_up_if_left();
  stager_.want(stage);
  std::jthread lookout = lookout_.run(context_.is_coordinator() ? replica_.post_lookout(file) : nullptr);
  const bool was_gone = is_gone();
  if (!was_gone) {
    stager_.advance();
    await_checkpoint();
    if (!file.is_rollback && stage.part != kNoPart && !record.interrupted) keep_image(position, stage.part);
  }
  auto moved_at = std::chrono::steady_clock::now();
  std::uint64_t arrivals = 0;
  const auto does_not_come = [&] {
    const auto time = std::chrono::steady_clock::now();
    const std::uint64_t so_far = files_.store.arrivals(stage.file);
    if (std::exchange(arrivals, so_far) != so_far || files_.store.is_whole(stage.file)) moved_at = time;
    return unread_ >= position.value && time - moved_at > kSwitchFileWait;
  };
  const auto give_up = [&] {
    give_up_if_left();
    return stop_.raised() || is_gone() || does_not_come();
  };
  if (was_gone || !stager_.require(stage, give_up)) {
    if (stop_.raised()) throw Error("the agent is stopping");
    lookout = {};
    stager_.want(std::nullopt);
    return restore_at_least(position, readers_within_log());
  }

  record.update = file.header;
  record.staged = &file;
  try {
    replica_.prepare_switch(file);
    lookout = {};
    give_records([&](const Record& switching) {
      const Verdict verdict = replica_.decide(switching);
      if (verdict.took_effect() && !file.is_rollback && stage.part != kNoPart) {
        // That takes long for many parts, and only a full list needs it before the next checkpoint.
        if (const std::size_t parts = last_loads().size(); parts <= kFewParts || parts >= kMaxParts - 1)
          forget_deleted_parts();
        set_last_load(loads_.next.get(stage.part));
      }
      stager_.finish(verdict.took_effect());
      return verdict;
    });
  } catch (...) {
    stager_.doubt();
    throw;
  }
  loads_.next.set({});
  next_image_.reset();
}

// Runs beside the staging thread, so the snapshot costs a coordinator little more time.
void Applier::keep_image(protocol::Position position, Part part) {
  if (loads_.next.get().position == position) return;
  if (context_.is_coordinator()) next_image_ = checkpoints_.write_image(replica_, part);
  loads_.next.set({position, context_.is_coordinator() ? std::optional(*next_image_) : std::nullopt});
}

void Applier::set_last_load(const LastLoad& load) {
  stored_loads_.set(load);
  if (context_.is_coordinator())
    last_images_[load.part] = load.image ? files_.store.pin(*load.image) : nullptr;
  LastLoads loads = last_loads();
  loads.set(load);
  const std::lock_guard lock(mutex_);
  std::swap(last_loads_, loads);
}

void Applier::forget_deleted_parts() {
  bool has_forgotten = false;
  for (const LastLoad& load : last_loads()) {
    if (replica_.has_part(load.part)) continue;
    stored_loads_.set({.part = load.part});
    has_forgotten = true;
  }
  if (has_forgotten) publish_last_loads();
}

void Applier::publish_last_loads() {
  LastLoads loads = stored_loads_.get();
  std::map<Part, Pin> images;
  for (const LastLoad& load : loads) {
    if (load.image && context_.is_coordinator()) images[load.part] = files_.store.pin(*load.image);
  }
  last_images_ = std::move(images);
  const std::lock_guard lock(mutex_);
  last_loads_ = std::move(loads);
}

LastLoads Applier::last_loads() const {
  const std::lock_guard lock(mutex_);
  return last_loads_;
}

void Applier::replace_image(const LastLoad& load) {
  enqueue([this, load] {
    if (last_loads().of(load.part).position == load.position) set_last_load(load);
  });
}

void Applier::write_checkpoint(std::function<void(protocol::Duration)> finished) {
  enqueue([this, finished = std::move(finished)] {
    await_checkpoint();
    const CostMeter meter;
    const auto finish = [this, finished](protocol::Duration cost) {
      asio::post(context_.io, [finished, cost] { finished(cost); });
    };
    attempt(kWriteCheckpoint, [&] {
      if (resume_.restoring != 0 || resume_.started > resume_.point().position.value)
        throw Error("an earlier agent left a batch or a restore unfinished");
      forget_deleted_parts();
      CheckpointHeader header = checkpoints_.header_at(resume_.point(), last_loads());
      header.feature_level = resume_.feature_level;
      Checkpoints::Snapshot frozen = replica_.freeze();
      if (!frozen) return checkpoints_.write(header, [this](std::ostream& out) { replica_.snapshot(out); });
      checkpoint_writer_ = start_thread<std::jthread>(
          "gt-checkpoint", [this, header = std::move(header), frozen = std::move(frozen),
                            images = last_images_, finish, cost = meter.cost()]() mutable {
            finish(cost + write_frozen(header, std::exchange(frozen, nullptr)));
            images.clear();
          });
    });
    if (!checkpoint_writer_.joinable()) finish(meter.cost());
  });
}

protocol::Duration Applier::write_frozen(const CheckpointHeader& header,
                                         const Checkpoints::Snapshot& frozen) {
  const CostMeter meter;
  std::exception_ptr failure;
  try {
    checkpoints_.write(header, frozen);
  } catch (...) {
    failure = std::current_exception();
  }
  enqueue([this, failure] {
    attempt(kWriteCheckpoint, [&] {
      if (failure) std::rethrow_exception(failure);
    });
  });
  return meter.cost();
}

void Applier::fetch_checkpoint(protocol::Position at_least, Finished finished) {
  enqueue([this, at_least, finished = std::move(finished)] {
    const Readers readers = may_have_readers(domain_) ? Readers::kPresent : Readers::kNone;
    const bool worked = attempt("catch up", [&] { restore_at_least(at_least, readers); });
    finish_catching_up(worked, finished);
    if (!worked || readers == Readers::kNone) return;
    // The host owes a claim, and no batch may follow.
    grace_.follow(followed_ = resume_.point().position, true, false);
    announce();
  });
}

void Applier::finish_catching_up(bool worked, const Finished& finished) {
  const auto point = worked ? std::optional(resume_.point()) : std::nullopt;
  if (point) {
    const std::lock_guard lock(mutex_);
    marks_.applied = point->position;
  }
  asio::post(context_.io, [finished, point] { finished(point); });
  advance_staging();
}

protocol::LogPoint Applier::cached() const {
  const std::lock_guard lock(mutex_);
  const bool is_of_use = cache_ != nullptr && cache_->found() && holding_.point.batches == 0 && !cache_tried_;
  return is_of_use ? cache_->found()->end : protocol::LogPoint{};
}

void Applier::replay_cache(Finished finished) {
  {
    const std::lock_guard lock(mutex_);
    cache_tried_ = true;
  }
  enqueue([this, finished = std::move(finished)] {
    // Not an attempt(), whose failure is reported and refuses loads. A checkpoint takes the cache's place.
    std::exception_ptr failure;
    try {
      replay();
    } catch (...) {
      failure = std::current_exception();
      if (!stop_.raised()) context_.log.warn("cannot use the cache: {}", current_failure());
    }
    call_ = nullptr;
    if (!failure) return finish_catching_up(true, finished);

    // Even a cache that cannot be used shows whether the log has lost changes.
    std::unique_lock lock(mutex_);
    cache_judged_.wait(lock, [this] { return cache_verdict_ || stop_.raised(); });
    const auto verdict = cache_verdict_.value_or(protocol::CacheVerdict::kTooOld);
    lock.unlock();
    if (verdict == protocol::CacheVerdict::kLastCopy)
      attempt("restore the changes that the log has lost", [&] { std::rethrow_exception(failure); });
    // An old checkpoint may still share chunks with the new one.
    if (!stop_.raised() && verdict != protocol::CacheVerdict::kTooOld) cache_->discard(verdict);
    finish_catching_up(false, finished);
  });
}

void Applier::cache_judged(protocol::CacheVerdict verdict) {
  {
    const std::lock_guard lock(mutex_);
    cache_verdict_ = cache_verdict_.value_or(verdict);
  }
  cache_judged_.notify_one();
}

// Throws if the cluster has turned the cache down.
bool Applier::is_cache_confirmed(bool wait) {
  std::unique_lock lock(mutex_);
  cache_judged_.wait(lock, [&] { return !wait || cache_verdict_ || stop_.raised(); });
  if (stop_.raised()) throw Error("the agent is stopping");
  if (cache_verdict_ == protocol::CacheVerdict::kTooOld)
    throw Error("the cluster's log starts after its end");
  if (cache_verdict_ == protocol::CacheVerdict::kForeign) throw Error("the log is not known to extend it");
  return cache_verdict_.has_value();
}

void Applier::replay() {
  const auto& [checkpoint, end] = *cache_->found();
  context_.log.info("replaying its cache, from position {} to {}", checkpoint.point.position.value,
                    end.position.value);
  replace_replica(checkpoint, [this](std::chrono::milliseconds stalled) {
    is_cache_confirmed(false);
    if (stalled > kCacheRepairWait) throw Error("it is damaged, and no member sends what is missing");
  });
  emit(context_.options.events.restored, to_public(checkpoint.point.position));
  std::uint64_t held_bytes = 0;
  cache_->replay([&](const protocol::Delivery& batch) {
    call_ = nullptr;
    const bool confirmed = is_cache_confirmed(held_bytes > context_.logged.retired_limit_bytes / 2);
    if (confirmed) {
      // If the replay fails, the restore that follows may free through all that the replica has applied.
      released_ = std::max(released_.load(), batch.point().position.value);
      release(batch.reclaimed_through());
      const std::lock_guard lock(mutex_);
      marks_.replayed_in_force = batch.freed_through();
    } else {
      batch.for_each_record(
          [&](const protocol::LoggedRecord& record) { held_bytes += record.retired_bytes; });
    }
    apply_records(batch, !confirmed);
    resume_.feature_level = batch.batch()->feature_level;
    emit(context_.options.events.applied, to_public(batch.point().position));
  });
  call_ = nullptr;
  is_cache_confirmed(true);
  end_restore(end);
}

void Applier::recover(Finished finished) {
  enqueue([this, finished = std::move(finished)] {
    std::optional<CheckpointFile> newest;
    std::exception_ptr foreign;
    // After a failure the replica follows the log from where it is, and asks again if that is too far back.
    attempt("restore a checkpoint", [&] {
      set_aside_checkpoints_of_abandoned_log(context_.config.directory_of(context_.self), files_.shelf);
      try {
        newest = checkpoints_.newest_whole();
      } catch (const ForeignCheckpoint&) {
        foreign = std::current_exception();
      }
      const UnconfirmedReplica unconfirmed(domain_, resume_);
      const auto is_restored = [this](const auto& held) { return held.checkpoint.point == resume_.point(); };
      if (!foreign && unconfirmed.holds() && std::ranges::none_of(files_.shelf.held(), is_restored)) {
        unconfirmed.forget();
        const std::lock_guard lock(mutex_);
        marks_.applied = {};
        holding_.point = {};
      }
      if (!newest || (newest->point.position <= resume_.point().position && resume_.restoring == 0)) return;
      if (!context_.coordinators().is_lone()) unconfirmed.note_restore(newest->point);
      restore(*newest);
      const std::lock_guard lock(mutex_);
      marks_.applied = newest->point.position;
    });
    if (foreign) std::rethrow_exception(foreign);
    asio::post(context_.io,
               [finished, newest] { finished(newest ? std::optional(newest->point) : std::nullopt); });
  });
}

// The event loop may admit readers at any moment once the replica has the host's join.
Applier::Readers Applier::readers_within_log() const {
  const bool has_join = context_.private_blocks && !context_.is_coordinator() && unread_ != 0 &&
                        resume_.point().position.value >= unread_;
  return has_join || may_have_readers(domain_) ? Readers::kPresent : Readers::kNone;
}

// Readers may have been given the checkpoint of an attempt that did not end, and must not go back from it.
void Applier::restore_at_least(protocol::Position position, Readers readers) {
  await_checkpoint();
  if (readers == Readers::kNone) return restore(checkpoints_.find(position));
  end_batch();
  call_ = nullptr;
  while (domain_.synchronize(kReaderWait) != gracetree::Status::ok) {
    if (stop_.raised()) throw Error("the agent is stopping");
  }
  const CheckpointFile checkpoint =
      checkpoints_.find(std::max(position, protocol::Position{resume_.started}));
  // What the readers have passed makes room for the checkpoint. Its own gate has to stay shut.
  release(std::min({std::max(resume_.point().position, protocol::Position{resume_.started}),
                    checkpoint.point.position.previous(), reclaimable_.load()}));
  context_.log.info("moving its readers from position {} to a checkpoint at {}",
                    resume_.point().position.value, checkpoint.point.position.value);
  restore(checkpoint, readers);
}

void Applier::restore(const CheckpointFile& checkpoint, Readers readers) {
  const Pin file = files_.store.pin(checkpoint.file);
  replace_replica(checkpoint, {}, readers);
  end_restore(checkpoint.point);
  emit(context_.options.events.restored, to_public(checkpoint.point.position));
  gain_parts();
  if (cache_ != nullptr) cache_->note_restored(checkpoint);
}

void Applier::replace_replica(const CheckpointFile& checkpoint, const FileFetcher::OnStall& check,
                              Readers readers) {
  const protocol::Position position = checkpoint.point.position;
  end_batch();
  call_ = nullptr;
  await_checkpoint();
  stager_.drop();
  if (gainer_) gainer_->cancel();
  const auto restore = [&](const CheckpointHeader& header, std::istream& snapshot) {
    resume_.restoring = 1;
    resume_.checkpoint_level = header.feature_level;
    if (readers == Readers::kPresent) {
      resume_.started = position.value;
      replica_.advance_to(snapshot, to_public(position));
    } else {
      replica_.restore(snapshot);
    }
    resume_.feature_level = header.feature_level;
    context_.verdicts.restore(header.verdicts.bytes, position);
    loads_.next.set({});
    for (const LastLoad& load : stored_loads_.get()) stored_loads_.set({.part = load.part});
    for (const LastLoad& load : header.last_loads) stored_loads_.set(load);
    publish_last_loads();
  };
  if (checkpoints_.is_divided() && !files_.store.is_whole(checkpoint.file)) {
    checkpoints_.load_parts(checkpoint, restore);
  } else {
    checkpoints_.load(checkpoint, check, restore);
  }
  resume_.started = resume_.finished = position.value;
}

void Applier::end_restore(const protocol::LogPoint& point) {
  // The point moves before the flag falls: a successor then either restores again or finds all in order.
  resume_.set_point(point);
  resume_.restoring = 0;
  grace_.restart();
  const std::lock_guard lock(mutex_);
  holding_.point = point;
}

}  // namespace gracetree::cluster
