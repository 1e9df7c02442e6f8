#include "cluster/agent/checkpoints.hpp"

#include <fcntl.h>

#include <charconv>
#include <fstream>

#include "cluster/agent/block_stream.hpp"
#include "cluster/protocol/log/checkpoint.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::size_t kFilesKept = 2;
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
  const auto newest = [this] {
    const auto positions = list();
    return positions.empty() ? std::nullopt : std::optional(positions.front());
  };
  server_.emplace(context, CheckpointServer::Files{newest, std::bind_front(&Checkpoints::path_of, this)});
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

protocol::LogPoint Checkpoints::fetch(protocol::Position at_least, const Restore& restore,
                                      const StopFlag& stop) {
  CheckpointDownload download(context_, at_least, stop);
  if (!context_.is_coordinator()) {
    BlockInput file([&] { return download.next_block(); });
    return decode(file, context_.config.id, restore);
  }
  store(download.position(), [&](std::ostream& copy) {
    BlockInput file([&] {
      auto block = download.next_block();
      copy << block;
      return block;
    });
    decode(file, context_.config.id, [](std::istream&) {});
  });
  return load(download.position(), restore);
}

}  // namespace gracetree::cluster
