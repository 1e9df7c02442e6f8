#include "cluster/history/server.hpp"

#include "cluster/files/background.hpp"
#include "cluster/files/wire.hpp"
#include "cluster/history/wire.hpp"

namespace gracetree::cluster::history {
namespace {

using Clock = std::chrono::steady_clock;

/// A reader may replay a load between two batches.
constexpr std::chrono::minutes kReaderTimeout{10};
constexpr std::chrono::seconds kRequestTimeout{10};
constexpr std::chrono::milliseconds kOfferPoll{20};
/// After this long at a standstill, the reader is better served by another coordinator.
constexpr std::chrono::seconds kLongestLag{5};

class NoHistory : public Error {
 public:
  using Error::Error;
};

}  // namespace

class Server::Answer {
 public:
  explicit Answer(Stream& stream) : stream_(stream) {}

  void send(FrameType type, std::string_view body = {}) {
    if (std::exchange(has_failed_, true)) throw Error("the reader has gone");
    stream_.send(static_cast<std::uint8_t>(type), body, {}, Clock::now() + kReaderTimeout);
    has_failed_ = false;
    sent_at_ = Clock::now();
  }
  void keep_alive() {
    if (Clock::now() - sent_at_ >= kWaitingPeriod) send(FrameType::kWaiting);
  }
  void send(const FileReader& file) {
    send(FrameType::kManifest, file.manifest.encode());
    for (std::size_t index = 0; index < file.manifest.chunks().size(); ++index)
      send(FrameType::kChunk, file.read_chunk(index));
  }

 private:
  Stream& stream_;
  bool has_failed_ = false;
  Clock::time_point sent_at_ = Clock::now();
};

Server::Server(Context& context, FileStore& store, const Keeper& keeper)
    : context_(context), store_(store), keeper_(keeper) {
  serve_in_background(context, StreamKind::kHistory, workers_, "gt-backup",
                      std::bind_front(&Server::serve, this));
}

Server::~Server() {
  context_.transport.serve_streams(StreamKind::kHistory, {});
  stop_.raise();
}

void Server::serve(MemberIndex to, Stream& stream) {
  stream.cancel_when(
      [this, to] { return stop_.raised() || (context_.options.link_up && !context_.options.link_up(to)); });
  stream.keep_queue_short();
  const Frame request = stream.receive(Clock::now() + kRequestTimeout);
  std::string_view body = request.body;
  Answer answer(stream);
  try {
    switch (static_cast<FrameType>(request.type)) {
      case FrameType::kWantCheckpoint:
        return send_checkpoint(answer, {take<std::uint64_t>(body)});
      case FrameType::kWantIndex:
        return answer.send(FrameType::kIndex,
                           encode_index(*await_index(answer, {take<std::uint64_t>(body)})));
      case FrameType::kWantFile:
        return answer.send(
            FolderSource(keeper_.folder(), await_index(answer, {})->id, {}).open(take_id(body)));
      case FrameType::kWantLog:
        return send_log(answer, protocol::decode<LogPoint>(body));
      default:
        throw Error("it does not know this request; upgrade it");
    }
  } catch (const NoHistory& lack) {
    answer.send(FrameType::kNoHistory, lack.what());
  } catch (const Error& error) {
    answer.send(FrameType::kRefusal, error.what());
  }
}

// Every coordinator hears of the need, so that the usual one writes the checkpoint, and this one copies it.
void Server::send_checkpoint(Answer& answer, protocol::Position at_least) {
  const std::string question = CheckpointerState::question(at_least);
  protocol::Position applied;
  for (auto moved_at = Clock::now(); stop_.sleep(kOfferPoll);) {
    answer.keep_alive();
    for (const auto coordinators = context_.coordinators(); const MemberId other : coordinators.all()) {
      if (other != context_.id()) ask_about_files(context_, other, question);
    }
    const auto state = CheckpointerState::from(
        context_.requests.call_and_wait(context_.id(), Service::kFiles, question, kFileQuestionTimeout));
    if (state && !state->news.follows) throw Error("it does not follow the log yet");
    if (state && state->failing) throw Error("its replica or its disk fails; see `gracetree status`");
    if (state && (std::exchange(applied, state->applied) != state->applied || applied >= at_least))
      moved_at = Clock::now();
    if (Clock::now() - moved_at > kLongestLag) throw Error("its replica does not reach the log's end");
    if (!state || !state->offer || state->offer->checkpoint.point.position < at_least) continue;
    const Pin file = store_.pin(state->offer->checkpoint.file);
    const auto sound = [](auto part) {
      return part ? *std::move(part) : throw Error("its checkpoint is damaged or gone");
    };
    answer.send(FrameType::kCheckpoint, protocol::encode(state->offer->checkpoint));
    return answer.send(
        {sound(store_.manifest(*file)), [&](std::size_t index) { return sound(store_.read(*file, index)); }});
  }
}

std::shared_ptr<const Index> Server::await_index(Answer& answer, protocol::Position at_least) {
  for (const auto deadline = Clock::now() + kLongestLag;;) {
    const Keeper::View view = keeper_.view();
    if (view.index && view.index->spans.back().end.position >= at_least) return view.index;
    if (!view.index && !view.problem.empty()) throw NoHistory("it has no history: " + view.problem);
    if (Clock::now() > deadline || !stop_.sleep(kOfferPoll))
      throw Error("its history does not reach the log's end");
    answer.keep_alive();
  }
}

void Server::send_log(Answer& answer, LogPoint after) {
  auto index = await_index(answer, after.position);
  FolderSource source(keeper_.folder(), index->id, {});
  for (; stop_.sleep(kOfferPoll); index = await_index(answer, {})) {
    const Span& span = index->spans.back();
    source.update(span);
    answer.keep_alive();
    try {
      source.read_log(after, span.end, [&](const protocol::Delivery& batch) {
        answer.send(FrameType::kBatch, *batch.frame());
        return true;
      });
    } catch (const Error& lack) {
      throw NoHistory(lack.what());
    }
    after = span.end;
  }
}

}  // namespace gracetree::cluster::history
