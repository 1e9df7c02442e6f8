// The asker sends one frame: `after` and `through`. The source sends a frame for each batch, and then closes.
#include "cluster/store/archive_links.hpp"

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/etcd/types.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using etcd::kCoordinators;

constexpr std::uint8_t kOnlyFrameType = 0;
/// For each step of a transfer, not for the whole.
constexpr auto kSourceTimeout = 2s;
/// The asker flushes its disk between batches.
constexpr auto kAskerTimeout = 10s;
/// The archive takes no write while it is read.
constexpr std::uint64_t kBatchesPerRead = 16;

}  // namespace

ArchiveLinks::ArchiveLinks(Context& context, const StopFlag& stop, Read read)
    : context_(context), stop_(stop), read_(std::move(read)), source_((context.self + 1) % kCoordinators) {
  context.transport.serve_streams(
      StreamKind::kArchive, [this](MemberIndex from, std::unique_ptr<Stream> stream) {
        if (from >= kCoordinators) return;
        senders_.start("gt-archive-send", [this, from, stream = std::move(stream)] {
          try {
            stream->cancel_when([&] { return is_cut_off(from); });
            serve(*stream);
          } catch (const std::exception& error) {
            context_.log.debug("stopped sending the log: {}", error.what());
          }
        });
      });
}

ArchiveLinks::~ArchiveLinks() { context_.transport.serve_streams(StreamKind::kArchive, {}); }

bool ArchiveLinks::fetch(std::uint64_t after, std::uint64_t through, const Take& take) {
  const MemberIndex first = source_;
  for (MemberIndex tried = 0; tried < kCoordinators; ++tried) {
    const MemberIndex peer = (first + tried) % kCoordinators;
    if (peer == context_.self || fetch_from(peer, after, through, take) == after) continue;
    source_ = peer;
    return true;
  }
  return false;
}

// Returns the number of the last batch taken. Only `take` throws.
std::uint64_t ArchiveLinks::fetch_from(MemberIndex peer, std::uint64_t after, std::uint64_t through,
                                       const Take& take) {
  for (std::unique_ptr<Stream> stream; after < through && !is_cut_off(peer); ++after) {
    std::shared_ptr<const protocol::Batch> batch;
    try {
      if (!stream) {
        TlsSource tls(context_.config.credentials_of(context_.self));
        stream =
            context_.transport.open_stream(peer, StreamKind::kArchive, tls, Clock::now() + kSourceTimeout,
                                           [this, peer] { return is_cut_off(peer); });
        stream->send(kOnlyFrameType, pack(after, through), {}, Clock::now() + kSourceTimeout);
      }
      const auto frame = stream->receive(Clock::now() + kSourceTimeout).body;
      batch = protocol::open_batch(protocol::share(std::string(frame)));
    } catch (const std::runtime_error&) {
      break;
    }
    if (batch->previous.batches != after) break;
    take(std::move(batch));
  }
  return after;
}

void ArchiveLinks::serve(Stream& stream) {
  auto request = stream.receive(Clock::now() + kAskerTimeout).body;
  auto after = take<std::uint64_t>(request);
  const auto through = take<std::uint64_t>(request);
  while (after < through && !stop_.raised()) {
    const auto page = read_(protocol::batches_between(after, std::min(through, after + kBatchesPerRead)));
    for (const auto frame : page.frames) stream.send(kOnlyFrameType, frame, {}, Clock::now() + kAskerTimeout);
    if (page.frames.size() < kBatchesPerRead) return;
    after += kBatchesPerRead;
  }
}

bool ArchiveLinks::is_cut_off(MemberIndex peer) const {
  return stop_.raised() || (context_.options.link_up && !context_.options.link_up(peer));
}

}  // namespace gracetree::cluster
