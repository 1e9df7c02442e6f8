#include "cluster/agent/checkpointer.hpp"

#include <asio/post.hpp>

#include "cluster/files/wire.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// An image that every disk has lost costs the rollback. It must not also stop trimming, and so all writes.
constexpr auto kImageLostAfter = 20s;

}  // namespace

Checkpointer::Checkpointer(Context& context, MemberFiles& files, Applier& applier)
    : context_(context),
      files_(files),
      applier_(applier),
      policy_(context.protocol_config(), context.self),
      asking_(context.config.coordinator_count()) {
  files.keeper_state = std::bind_front(&Checkpointer::state, this);
}

std::optional<CheckpointFile> Checkpointer::newest() const {
  for (const auto& held : files_.shelf.held()) {
    if (files_.store.is_flushed(held.checkpoint.file)) return held.checkpoint;
  }
  return std::nullopt;
}

protocol::KeeperNews Checkpointer::news() const {
  return {follows_, context_.is_root, writing_, policy_.resting(now()), newest()};
}

KeeperState Checkpointer::state(protocol::Position needed) {
  const Applier::Holding holding = applier_.holding();
  KeeperState state{news(), holding.point.position, holding.last_load};
  policy_.note_need(needed);
  if (auto& image = state.last_load.image; image && !files_.store.is_whole(*image)) {
    if (!files_.store.has_copy(*image) || image == lost_image_) image.reset();
  }
  return state;
}

void Checkpointer::poll(protocol::Host* host) {
  const protocol::Ledger* ledger = host != nullptr ? host->ledger() : nullptr;
  if (ledger == nullptr) return;
  std::vector<Pin> pins;
  protocol::Holdings holdings;
  for (const FileId& file : ledger->files().pins()) {
    pins.push_back(files_.store.pin(file));
    files_.fetcher.fetch(file);
    if (files_.store.is_flushed(file)) holdings.flushed.push_back(file);
  }
  pins_ = std::move(pins);
  for (const auto& held : files_.shelf.held()) {
    const bool has_image = !held.image || files_.store.is_flushed(*held.image) || *held.image == lost_image_;
    if (follows_ && has_image && files_.store.is_flushed(held.checkpoint.file))
      holdings.checkpoints.push_back(held.checkpoint);
  }
  if (holdings != reported_) context_.poll_soon();
  host->set_holdings(reported_ = holdings);
}

void Checkpointer::tick(protocol::Host* host) {
  const protocol::Ledger* ledger = host != nullptr ? host->ledger() : nullptr;
  // A batch is applied only if it extends the replica's own history.
  follows_ = ledger != nullptr && host->status().problem.empty() &&
             (applier_.marks().batches > 0 || ledger->point() == applier_.holding().point);
  poll(host);
  ask_others();
  const auto own = newest();
  context_.checkpoint = own ? own->point : protocol::LogPoint{};
  if (!follows_) return;
  watch_image();
  if (!writing_ && !copying_) start_work(*ledger);
  if (files_.shelf.is_known()) files_.collect();
}

void Checkpointer::ask_others() {
  for (MemberIndex other = 0; other < asking_.size(); ++other) {
    if (other == context_.self || asking_[other]) continue;
    asking_[other] = true;
    context_.requests.call(other, Service::kFiles, pack(FileQuestion::kKeeperState, std::uint64_t{0}),
                           kFileQuestionTimeout, [this, other](const Requests::Reply& reply) {
                             asking_[other] = false;
                             if (const auto state = KeeperState::from(reply))
                               policy_.heard(other, state->news, now());
                           });
  }
}

void Checkpointer::watch_image() {
  if (const auto own = applier_.holding().last_load.image) files_.fetcher.fetch(*own);
  const auto held = files_.shelf.held();
  const Pin image = held.empty() ? nullptr : held.front().image;
  if (image) files_.fetcher.fetch(*image);
  const std::uint64_t arrivals = files_.store.arrivals(image ? *image : FileId{});
  if (!image || files_.store.is_flushed(*image) || std::exchange(arrivals_seen_, arrivals) != arrivals) {
    image_awaited_since_ = Clock::now();
    lost_image_.reset();
  } else if (Clock::now() - image_awaited_since_ > kImageLostAfter && lost_image_ != *image) {
    context_.log.warn("no member sends the state from before the last load, so it may be lost to a rollback");
    lost_image_ = *image;
  }
}

void Checkpointer::start_work(const protocol::Ledger& ledger) {
  const protocol::KeeperNews own = news();
  if (const auto wanted = policy_.to_copy(own, ledger, now())) return copy(*wanted);
  if (!policy_.should_write(own, ledger, applier_.holding().point, now())) return;
  writing_ = true;
  applier_.write_checkpoint([this](protocol::Duration cost) {
    writing_ = false;
    policy_.wrote(cost, now());
  });
}

void Checkpointer::copy(const protocol::CheckpointPolicy::Copy& copy) {
  if (copy.from) files_.fetcher.note_origin(copy.checkpoint.file, *copy.from);
  copying_ = copier_.start("gt-copy", [this, checkpoint = copy.checkpoint] {
    bool failed = false;
    try {
      shelve(files_, checkpoint, stop_);
    } catch (const std::exception& error) {
      failed = true;
      if (!stop_.raised()) context_.log.warn("cannot copy a checkpoint: {}", error.what());
    }
    asio::post(context_.io, [this, checkpoint, failed] {
      copying_ = false;
      if (failed) policy_.copy_failed(checkpoint.file, now());
    });
  });
}

}  // namespace gracetree::cluster
