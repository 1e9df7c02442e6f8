// The asker's first frame has an Ask as its type. The peer closes the stream after its answer, or to refuse.
//
// - kRange has `after` and `through`. The answer is a frame for each batch.
// - kFile has a batch's number and hash. The answer is that batch.
// - kDeposit has the same. The batch follows in parts, and then an empty frame. The answer repeats the first
// frame,
//   once the batch is on disk.
#include "cluster/store/archive_links.hpp"

#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::uint8_t kData = 0;
/// For each step of a transfer, not for the whole.
constexpr auto kSourceTimeout = 2s;
/// The asker flushes its disk between batches.
constexpr auto kAskerTimeout = 10s;
/// The archive takes no write while it is read.
constexpr std::uint64_t kBatchesPerRead = 16;
/// For the whole of a deposit, since the log waits for it. On a slower link the batch goes through etcd.
constexpr auto kDepositTimeout = 2s;
constexpr std::size_t kPartBytes = 60 << 10;

std::string name_of(const protocol::LogPoint& point) { return pack(point.batches, point.hash); }

protocol::LogPoint point_named(std::string_view name) {
  return {.batches = take<std::uint64_t>(name), .hash = take<std::uint64_t>(name)};
}

std::shared_ptr<const protocol::Batch> receive_batch(Stream& stream) {
  return protocol::open_batch(
      stream.receive([](std::size_t) { return Clock::now() + kSourceTimeout; }).share());
}

/// Shared by several tries. The result is null if the last lets go of it before enough have succeeded.
class Successes {
 public:
  explicit Successes(std::size_t needed) : needed_(needed) {}
  Successes(const Successes&) = delete;
  Successes& operator=(const Successes&) = delete;
  ~Successes() {
    if (count_ < needed_) promise_.set_value(nullptr);
  }

  std::future<protocol::Frame> result() { return promise_.get_future(); }
  void add(const protocol::Frame& frame) {
    if (++count_ == needed_) promise_.set_value(frame);
  }

 private:
  std::promise<protocol::Frame> promise_;
  const std::size_t needed_;
  std::atomic<std::size_t> count_{0};
};

/// The voters, and then the learners. While one coordinator grows to three, those count as copies too.
std::vector<MemberId> sources_from(const protocol::Coordinators& coordinators, MemberId first) {
  std::vector<MemberId> sources = coordinators.round_from(first);
  for (const MemberId each : coordinators.all()) {
    if (!coordinators.votes(each)) sources.push_back(each);
  }
  return sources;
}

}  // namespace

ArchiveLinks::ArchiveLinks(Context& context, const StopFlag& stop, Own own)
    : context_(context), stop_(stop), own_(std::move(own)), source_(context.id() + 1) {
  context.transport.serve_streams(
      StreamKind::kArchive, [this](MemberIndex from, std::unique_ptr<Stream> stream) {
        if (!context_.coordinators().is_one(from)) return;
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

std::unique_ptr<Stream> ArchiveLinks::ask(MemberIndex peer, Ask what, std::string_view details) {
  if (is_cut_off(peer)) throw Error("the link is down");
  TlsSource tls(context_.config.credentials_of(context_.self));
  auto stream = context_.transport.open_stream(peer, StreamKind::kArchive, tls, Clock::now() + kSourceTimeout,
                                               [this, peer] { return is_cut_off(peer); });
  stream->send(static_cast<std::uint8_t>(what), details, {}, Clock::now() + kSourceTimeout);
  return stream;
}

bool ArchiveLinks::fetch(std::uint64_t after, std::uint64_t through, const Take& take,
                         const std::optional<protocol::LogPoint>& proof) {
  for (const MemberId peer : sources_from(context_.coordinators(), source_)) {
    if (peer == context_.id() || (proof && !holds(peer, *proof))) continue;
    if (fetch_from(peer, after, through, take) == after) continue;
    source_ = peer;
    return true;
  }
  return false;
}

bool ArchiveLinks::holds(MemberIndex peer, const protocol::LogPoint& point) {
  bool found = false;
  fetch_from(peer, point.batches - 1, point.batches,
             [&](const auto& batch) { found = batch->point == point; });
  return found;
}

// Returns the number of the last batch taken. Only `take` throws.
std::uint64_t ArchiveLinks::fetch_from(MemberIndex peer, std::uint64_t after, std::uint64_t through,
                                       const Take& take) {
  for (std::unique_ptr<Stream> stream; after < through && !is_cut_off(peer); ++after) {
    std::shared_ptr<const protocol::Batch> batch;
    try {
      if (!stream) stream = ask(peer, Ask::kRange, pack(after, through));
      batch = receive_batch(*stream);
    } catch (const std::runtime_error&) {
      break;
    }
    if (batch->previous.batches != after) break;
    take(std::move(batch));
  }
  return after;
}

std::future<protocol::Frame> ArchiveLinks::try_peers(
    const std::vector<MemberId>& peers, std::size_t needed,
    const std::function<protocol::Frame(MemberIndex)>& attempt) {
  const auto outcome = std::make_shared<Successes>(needed);
  auto result = outcome->result();
  for (const MemberId peer : peers) {
    if (peer == context_.id()) continue;
    const std::lock_guard lock(askers_mutex_);
    Workers& workers = askers_.try_emplace(peer, 3).first->second;
    workers.start("gt-archive-ask", [this, peer, attempt, outcome] {
      try {
        outcome->add(attempt(peer));
      } catch (const std::exception& error) {
        context_.log.debug("the transfer of a large batch failed: {}", error.what());
      }
    });
  }
  return result;
}

// Frees may be waiting for it, and the peer that hangs may be the last root.
protocol::Frame ArchiveLinks::fetch_file(const protocol::LogPoint& point) {
  auto frame = try_peers(context_.coordinators().all(), 1, [this, point](MemberIndex peer) {
    const auto batch = receive_batch(*ask(peer, Ask::kFile, name_of(point)));
    if (batch->point != point) throw Error("it gave another batch");
    return batch->frame;
  });
  return frame.get();
}

std::future<protocol::Frame> ArchiveLinks::deposit(const std::shared_ptr<const protocol::Batch>& batch) {
  const std::size_t others = std::max<std::size_t>(context_.coordinators().majority() - 1, 1);
  return try_peers(context_.coordinators().voters(), others, [this, batch](MemberIndex peer) {
    deposit_with(peer, *batch);
    return batch->frame;
  });
}

void ArchiveLinks::deposit_with(MemberIndex peer, const protocol::Batch& batch) {
  const auto deadline = Clock::now() + kDepositTimeout;
  const auto stream = ask(peer, Ask::kDeposit, name_of(batch.point));
  stream->keep_queue_short();
  for (std::string_view rest = *batch.frame; !rest.empty();)
    stream->send(kData, take_bytes(rest, std::min(rest.size(), kPartBytes)), {}, deadline);
  stream->send(kData, {}, {}, deadline);
  if (stream->receive(deadline).body != name_of(batch.point)) throw Error("its answer is for another batch");
}

void ArchiveLinks::serve(Stream& stream) {
  const auto deadline = [] { return Clock::now() + kAskerTimeout; };
  const Frame request = stream.receive(deadline());
  const auto what = static_cast<Ask>(request.type);
  if (what == Ask::kRange) return serve_range(stream, request.body);
  const protocol::LogPoint point = point_named(request.body);
  if (what == Ask::kFile) {
    if (const auto frame = own_.read_file(point)) stream.send(kData, *frame, {}, deadline());
  } else if (what == Ask::kDeposit) {
    own_.write_file(point, [&] { return stream.receive(deadline()).body; });
    stream.send(kData, name_of(point), {}, deadline());
  }
}

void ArchiveLinks::serve_range(Stream& stream, std::string_view request) {
  auto after = take<std::uint64_t>(request);
  const auto through = take<std::uint64_t>(request);
  while (after < through && !stop_.raised()) {
    const auto page = own_.read(protocol::batches_between(after, std::min(through, after + kBatchesPerRead)));
    for (const auto frame : page.frames) stream.send(kData, frame, {}, Clock::now() + kAskerTimeout);
    if (page.frames.size() < kBatchesPerRead) return;
    after += kBatchesPerRead;
  }
}

bool ArchiveLinks::is_cut_off(MemberIndex peer) const {
  return stop_.raised() || (context_.options.link_up && !context_.options.link_up(peer));
}

}  // namespace gracetree::cluster
