#include "cluster/agent/checkpoint_transfer.hpp"

#include <fcntl.h>

#include <asio/post.hpp>

#include "cluster/agent/block_stream.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/io/thread.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBlocksAhead = 4;
/// Room for the blocks that are on their way to eight members.
constexpr std::uint64_t kBytesAtOnce = 8 * kBlocksAhead * kBlockBytes;
/// Each holds a file open.
constexpr std::size_t kMembersAtOnce = 256;
constexpr auto kTurnKept = 3s;
constexpr auto kFileKept = 30s;

constexpr std::chrono::milliseconds kAskTimeout = 1s;
/// With one offer in hand, a coordinator that is off or overloaded is not worth the whole timeout.
constexpr auto kWaitForBetter = 100ms;
constexpr auto kLookPoll = 5ms;
constexpr std::chrono::milliseconds kFirstBusyPause = 16ms;
constexpr std::chrono::milliseconds kLongestBusyPause = 500ms;
// Short at first, since a request can be lost as a link heals. A slow link keeps the timeout that worked.
constexpr std::chrono::milliseconds kFirstBlockTimeout = 400ms;
constexpr std::chrono::milliseconds kLongestBlockTimeout = 6400ms;
constexpr int kBlockAttempts = 5;

/// In the order of a member's preference.
enum class Offer : std::uint8_t { kHere, kBusy, kRoot, kNone };
enum class Intent : std::uint8_t { kLook, kTake, kTakeFromRoot };

}  // namespace

CheckpointServer::CheckpointServer(Context& context, Files files)
    : context_(context), files_(std::move(files)) {
  const SignalsBlocked blocked;
  thread_.emplace(1);
  serve(Service::kOfferCheckpoint, &CheckpointServer::offer);
  serve(Service::kCheckpointBytes, &CheckpointServer::read_block);
}

void CheckpointServer::serve(Service service, std::string (CheckpointServer::*answer)(std::string_view)) {
  context_.requests.serve(service, [this, answer](std::string_view in, const Requests::Respond& respond) {
    asio::post(*thread_, [this, answer, respond, request = std::string(in)] {
      std::erase_if(readings_, [](const auto& each) { return Clock::now() - each.second.used > kFileKept; });
      try {
        respond((this->*answer)(request));
      } catch (const std::exception& error) {
        context_.log.warn("cannot serve a checkpoint: {}", error.what());
        respond(std::nullopt);
      }
    });
  });
}

std::string CheckpointServer::offer(std::string_view request) {
  const auto member = take<MemberIndex>(request);
  const protocol::Position at_least{take<std::uint64_t>(request)};
  const auto intent = take<Intent>(request);
  readings_.erase(member);
  const auto newest = files_.newest();
  if (!newest || *newest < at_least) return pack(Offer::kNone);
  if (context_.is_root && intent != Intent::kTakeFromRoot) return pack(Offer::kRoot);
  std::uint64_t bytes = 0;
  for (const auto& [other, reading] : readings_) {
    if (Clock::now() - reading.used < kTurnKept)
      bytes +=
          std::clamp<std::uint64_t>(reading.size, kBytesAtOnce / kMembersAtOnce, kBlocksAhead * kBlockBytes);
  }
  if (bytes >= kBytesAtOnce) return pack(Offer::kBusy);
  return pack(Offer::kHere, newest->value, intent == Intent::kLook ? 0 : open(member, *newest).size);
}

std::string CheckpointServer::read_block(std::string_view request) {
  const auto member = take<MemberIndex>(request);
  const auto& reading = open(member, {take<std::uint64_t>(request)});
  const auto offset = take<std::uint64_t>(request);
  auto block = reading.file.read_at(offset, kBlockBytes);
  if (offset + block.size() >= reading.size) readings_.erase(member);
  return block;
}

CheckpointServer::Reading& CheckpointServer::open(MemberIndex member, protocol::Position position) {
  auto found = readings_.find(member);
  if (found == readings_.end() || found->second.position != position) {
    File file(files_.path_of(position), O_RDONLY);
    const auto size = file.size();
    found = readings_.insert_or_assign(member, Reading{position, std::move(file), size}).first;
  }
  found->second.used = Clock::now();
  return found->second;
}

CheckpointDownload::CheckpointDownload(Context& context, protocol::Position at_least, const StopFlag& stop)
    : context_(context), stop_(stop), timeout_(kFirstBlockTimeout) {
  for (auto pause = kFirstBusyPause; !find_source(at_least); pause = std::min(2 * pause, kLongestBusyPause)) {
    if (!stop.sleep(pause + std::chrono::milliseconds(random_id() % pause.count()))) throw Error("stopped");
  }
  context.log.info("fetching the checkpoint at position {} from {}, {} bytes", position_.value,
                   context.config.members[source_].name, size_);
}

// Takes the newest that a standby has room to send. False if it has to wait.
bool CheckpointDownload::find_source(protocol::Position at_least) {
  struct Answer {
    Offer offer = Offer::kNone;
    MemberIndex peer = 0;
    protocol::Position position;
    std::uint64_t size = 0;
  };
  const auto ask_for = [&](MemberIndex peer, Intent intent) {
    const auto request = pack(context_.self, at_least.value, intent);
    return context_.requests.call_from_afar(peer, Service::kOfferCheckpoint, request, kAskTimeout).share();
  };
  const auto await = [](MemberIndex peer, const std::shared_future<Requests::Reply>& asked) {
    const auto reply = asked.wait_for(kAskTimeout) == std::future_status::ready ? asked.get() : std::nullopt;
    if (!reply) return Answer{};
    std::string_view in = *reply;
    const auto offer = take<Offer>(in);
    if (offer != Offer::kHere) return Answer{offer, peer};
    return Answer{offer, peer, {take<std::uint64_t>(in)}, take<std::uint64_t>(in)};
  };
  const auto coordinators = context_.config.coordinator_count();
  const auto first = random_id() % coordinators;
  std::vector<std::pair<MemberIndex, std::shared_future<Requests::Reply>>> looks;
  for (std::size_t i = 0; i < coordinators; ++i) {
    const auto peer = static_cast<MemberIndex>((first + i) % coordinators);
    if (peer != context_.self) looks.emplace_back(peer, ask_for(peer, Intent::kLook));
  }
  Answer best;
  const auto asked_at = std::chrono::steady_clock::now();
  const auto patience = [&] { return best.offer == Offer::kHere ? kWaitForBetter : kAskTimeout; };
  while (!looks.empty() && std::chrono::steady_clock::now() - asked_at < patience()) {
    looks.front().second.wait_for(kLookPoll);
    std::erase_if(looks, [&](const auto& look) {
      if (look.second.wait_for(0s) != std::future_status::ready) return false;
      const auto answer = await(look.first, look.second);
      if (answer.offer < best.offer || answer.position > best.position) best = answer;
      return true;
    });
  }
  if (best.offer == Offer::kNone)
    throw Error(fmt::format("no coordinator offers a checkpoint from position {} on", at_least.value));
  if (best.offer == Offer::kBusy) return false;
  best = await(best.peer,
               ask_for(best.peer, best.offer == Offer::kRoot ? Intent::kTakeFromRoot : Intent::kTake));
  source_ = best.peer;
  position_ = best.position;
  size_ = best.size;
  return best.offer == Offer::kHere;
}

std::future<Requests::Reply> CheckpointDownload::ask(std::uint64_t offset) {
  return context_.requests.call_from_afar(source_, Service::kCheckpointBytes,
                                          pack(context_.self, position_.value, offset), kLongestBlockTimeout);
}

std::string CheckpointDownload::next_block() {
  if (offset_ >= size_) return {};
  for (int attempt = 0; attempt < kBlockAttempts && !stop_.raised(); ++attempt) {
    // After a failure, one block at a time does not bury a slow link in repeats.
    const auto end = std::min(size_, offset_ + (attempt == 0 ? kBlocksAhead : 1) * kBlockBytes);
    for (auto next = offset_ + asked_.size() * kBlockBytes; next < end; next += kBlockBytes)
      asked_.push_back(ask(next));
    auto& first = asked_.front();
    auto block = first.wait_for(timeout_) == std::future_status::ready ? first.get() : std::nullopt;
    if (block) {
      asked_.pop_front();
      offset_ += block->size();
      return std::move(*block);
    }
    asked_.clear();
    timeout_ = std::min(2 * timeout_, kLongestBlockTimeout);
  }
  throw Error(context_.config.members[source_].name + " stopped sending its checkpoint");
}

}  // namespace gracetree::cluster
