#include "cluster/agent/checkpoints.hpp"

#include <fcntl.h>

#include <asio/post.hpp>
#include <charconv>
#include <fstream>

#include "cluster/agent/block_stream.hpp"
#include "cluster/io/thread.hpp"
#include "cluster/protocol/checkpoint.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kFilesKept = 2;
constexpr auto kAskTimeout = 1s;
// Short at first, since a request can be lost as a link heals. A slow link keeps the timeout that worked.
constexpr std::chrono::milliseconds kFirstBlockTimeout = 400ms;
constexpr std::chrono::milliseconds kLongestBlockTimeout = 3s;
constexpr int kBlockAttempts = 5;
constexpr auto kReadingKept = 30s;
constexpr const char* kExtension = ".checkpoint";
constexpr const char* kDraft = "draft";

protocol::LogPoint decode(std::istream& file, std::uint64_t cluster, const Checkpoints::Restore& restore) {
  protocol::CheckpointReader reader(file, cluster);
  BlockInput snapshot([&] { return std::string(reader.next().value_or("")); });
  restore(snapshot);
  if (snapshot.bad()) throw Error("the checkpoint is damaged or cut short");
  while (reader.next()) {
  }
  return reader.point();
}

}  // namespace

Checkpoints::Checkpoints(Context& context, fs::path folder) : context_(context), folder_(std::move(folder)) {
  if (!context.is_coordinator()) return;
  fs::remove(folder_ / kDraft);
  serve();
}

Checkpoints::~Checkpoints() = default;

fs::path Checkpoints::path_of(protocol::Position position) const {
  return folder_ / fmt::format("{:020}{}", position.value, kExtension);
}

// Newest first.
std::vector<protocol::Position> Checkpoints::list() const {
  std::vector<protocol::Position> positions;
  for (const auto& entry : fs::directory_iterator(folder_)) {
    const auto name = entry.path().filename().string();
    protocol::Position position;
    std::from_chars(name.data(), name.data() + name.size(), position.value);
    if (entry.path() == path_of(position)) positions.push_back(position);
  }
  std::sort(positions.rbegin(), positions.rend());
  return positions;
}

void Checkpoints::store(protocol::Position position, const std::function<void(std::ostream&)>& fill) {
  const auto draft = folder_ / kDraft;
  try {
    const File file(draft, O_WRONLY | O_CREAT | O_TRUNC);
    std::uint64_t size = 0;
    BlockOutput out([&](std::string_view block) {
      file.write_at(size, block);
      // Written out as it is made, so that etcd's flushes never queue behind a whole checkpoint.
      ::sync_file_range(file.fd(), static_cast<off_t>(size), static_cast<off_t>(block.size()),
                        SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
      size += block.size();
    });
    fill(out);
    out.flush();
    file.sync();
    rename_durably(draft, path_of(position));
  } catch (const std::exception&) {
    fs::remove(draft);
    throw;
  }
  const auto positions = list();
  for (std::size_t i = kFilesKept; i < positions.size(); ++i) fs::remove(path_of(positions[i]));
}

void Checkpoints::write(const protocol::LogPoint& point, Replica& replica) {
  store(point.position, [&](std::ostream& file) {
    protocol::CheckpointWriter writer(file, context_.config.id, point);
    BlockOutput snapshot([&](std::string_view block) { writer.write(block); });
    replica.snapshot(snapshot);
    snapshot.flush();
    if (!snapshot) throw Error("the snapshot could not be written");
    writer.finish();
  });
}

std::optional<protocol::LogPoint> Checkpoints::newest_intact() {
  for (const auto position : list()) {
    try {
      return load(position, [](std::istream&) {});
    } catch (const protocol::CheckpointError& error) {
      context_.log.warn("setting aside {}: {}", path_of(position).string(), error.what());
      fs::rename(path_of(position), folder_ / "unreadable-checkpoint");
    }
  }
  return std::nullopt;
}

protocol::LogPoint Checkpoints::load(protocol::Position position, const Restore& restore) {
  std::ifstream file(path_of(position), std::ios::binary);
  if (!file) throw_errno("open", path_of(position));
  return decode(file, context_.config.id, restore);
}

std::pair<MemberIndex, protocol::Position> Checkpoints::find_source(protocol::Position at_least) {
  const auto coordinators = context_.config.coordinator_count();
  std::optional<std::pair<MemberIndex, protocol::Position>> source;
  const auto first = random_id() % coordinators;
  for (std::size_t i = 0; i < coordinators; ++i) {
    const auto peer = static_cast<MemberIndex>((first + i) % coordinators);
    if (peer == context_.self) continue;
    const auto reply = context_.requests.call_and_wait(peer, Service::kNewestCheckpoint, {}, kAskTimeout);
    if (!reply) continue;
    std::string_view in = *reply;
    const protocol::Position position{take<std::uint64_t>(in)};
    if (position >= at_least && (!source || position > source->second)) source = {peer, position};
  }
  if (!source)
    throw Error(fmt::format("no coordinator offers a checkpoint from position {} on", at_least.value));
  return *source;
}

protocol::LogPoint Checkpoints::fetch(protocol::Position at_least, const Restore& restore,
                                      const StopFlag& stop) {
  const auto source = find_source(at_least);
  const auto& name = context_.config.members[source.first].name;
  context_.log.info("fetching the checkpoint at position {} from {}", source.second.value, name);
  std::uint64_t offset = 0;
  auto timeout = kFirstBlockTimeout;
  const auto next_block = [&] {
    for (int attempt = 0; attempt < kBlockAttempts && !stop.raised(); ++attempt) {
      auto block = context_.requests.call_and_wait(source.first, Service::kCheckpointBytes,
                                                   pack(source.second.value, offset), timeout);
      if (!block) {
        timeout = std::min(2 * timeout, kLongestBlockTimeout);
        continue;
      }
      offset += block->size();
      return std::move(*block);
    }
    throw Error(name + " stopped sending its checkpoint");
  };
  if (!context_.is_coordinator()) {
    BlockInput file(next_block);
    return decode(file, context_.config.id, restore);
  }
  store(source.second, [&](std::ostream& copy) {
    BlockInput file([&] {
      auto block = next_block();
      copy << block;
      return block;
    });
    decode(file, context_.config.id, [](std::istream&) {});
  });
  return load(source.second, restore);
}

void Checkpoints::serve() {
  const SignalsBlocked blocked;
  auto& server = server_.emplace(1);
  const auto answer = [this, &server](const Requests::Respond& respond, auto work) {
    asio::post(server, [this, respond, work] {
      std::erase_if(readings_,
                    [](const auto& each) { return Clock::now() - each.second.used > kReadingKept; });
      try {
        respond(work());
      } catch (const std::exception& error) {
        context_.log.warn("cannot serve a checkpoint: {}", error.what());
        respond(std::nullopt);
      }
    });
  };
  context_.requests.serve(
      Service::kNewestCheckpoint, [=, this](std::string_view, const Requests::Respond& respond) {
        answer(respond, [this] {
          const auto positions = list();
          return positions.empty() ? std::nullopt : Requests::Reply(pack(positions.front().value));
        });
      });
  context_.requests.serve(Service::kCheckpointBytes,
                          [=, this](std::string_view in, const Requests::Respond& respond) {
                            const protocol::Position position{take<std::uint64_t>(in)};
                            answer(respond, [this, position, offset = take<std::uint64_t>(in)] {
                              return read_for_peer(position, offset);
                            });
                          });
}

std::string Checkpoints::read_for_peer(protocol::Position position, std::uint64_t offset) {
  if (!readings_.contains(position)) readings_.emplace(position, Reading{File(path_of(position), O_RDONLY)});
  auto& reading = readings_.at(position);
  reading.used = Clock::now();
  auto block = reading.file.read_at(offset, kBlockBytes);
  if (block.size() < kBlockBytes) readings_.erase(position);
  return block;
}

}  // namespace gracetree::cluster
