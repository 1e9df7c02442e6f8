#include "cluster/files/file_server.hpp"

#include "cluster/files/background.hpp"
#include "cluster/files/detour.hpp"
#include "cluster/files/wire.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// A member copies the chunks that it has already before it asks for the rest.
constexpr auto kPeerTimeout = 60s;
constexpr auto kWaitingPeriod = 250ms;
constexpr auto kPoll = 20ms;
/// The hosts of a tree that nobody has joined for this long may have dropped the file, or be gone.
constexpr auto kTreeKept = 10s;

}  // namespace

FileServer::FileServer(Context& context, FileStore& store, FileFetcher& fetcher)
    : context_(context), store_(store), fetcher_(fetcher) {
  serve_detours(context, fetcher);
  serve_in_background(context, StreamKind::kFile, workers_, "gt-send",
                      std::bind_front(&FileServer::serve, this));
}

FileServer::~FileServer() {
  context_.transport.serve_streams(StreamKind::kFile, {});
  stop_.raise();
}

std::string FileServer::choose_source(std::string_view question) {
  const FileId id = take_id(question);
  const auto host = take<MemberIndex>(question);
  const auto failed = take<MemberIndex>(question);
  const std::string site(question);
  const auto now = Clock::now();
  std::erase_if(trees_, [&](const auto& each) { return now - each.second.asked > kTreeKept; });
  if (!store_.has_copy(id) && !fetcher_.is_fetching(id)) return {};
  Tree& tree = trees_.try_emplace({id, site}, Tree{SourceTree(context_.id())}).first->second;
  tree.asked = now;
  const auto source = tree.sources.assign(host, failed != host ? std::optional(failed) : std::nullopt);
  return pack(source.member, std::uint32_t{source.depth});
}

void FileServer::serve(MemberIndex to, Stream& stream) {
  const auto should_cancel = [this, to] {
    return stop_.raised() || (context_.options.link_up && !context_.options.link_up(to));
  };
  stream.cancel_when(should_cancel);
  stream.keep_queue_short();
  const auto receive = [&](FileFrame expected) {
    const Frame frame = stream.receive(Clock::now() + kPeerTimeout);
    if (static_cast<FileFrame>(frame.type) != expected) throw Malformed("a frame out of turn");
    return frame.body;
  };
  const auto send = [&](FileFrame type, std::string_view body) {
    stream.send(static_cast<std::uint8_t>(type), body, {}, Clock::now() + kPeerTimeout);
  };

  std::string_view want = receive(FileFrame::kWant);
  const Pin pin = store_.pin(take_id(want));
  const bool may_wait = take<std::uint8_t>(want) != 0;
  const bool hurries = take<std::uint8_t>(want) != 0;
  const bool has_no_other_source = !want.empty() && take<std::uint8_t>(want) != 0;
  if (has_no_other_source || (hurries && fetcher_.is_fetching(*pin)))
    fetcher_.fetch(*pin, hurries ? FileFetcher::Pace::kFull : FileFetcher::Pace::kBackground);
  const auto answer = [&](FileFrame type, const std::function<std::optional<std::string>()>& get) {
    for (auto told = Clock::now();;) {
      if (should_cancel()) throw Error("the link is down");
      const std::uint64_t seen = store_.arrivals();
      const bool may_come = may_wait && fetcher_.is_fetching(*pin) && !fetcher_.disk_hangs();
      if (const auto bytes = get()) return send(type, *bytes);
      if (!may_come) return send(FileFrame::kMissing, {});
      store_.await_arrival(seen, kPoll);
      if (Clock::now() - told < kWaitingPeriod) continue;
      const auto since_part = (Clock::now() - fetcher_.part_came_at(*pin)) / 1ms;
      send(FileFrame::kWaiting,
           pack(static_cast<std::uint32_t>(std::min<std::int64_t>(since_part, UINT32_MAX))));
      told = Clock::now();
    }
  };
  answer(FileFrame::kManifest, [&] {
    const auto manifest = store_.manifest(*pin);
    return manifest ? std::optional(manifest->encode()) : std::nullopt;
  });
  for (std::string_view indices = receive(FileFrame::kChunks); !indices.empty();) {
    const auto index = take<std::uint32_t>(indices);
    answer(FileFrame::kChunk, [&] { return store_.read(*pin, index); });
  }
}

}  // namespace gracetree::cluster
