#include "cluster/files/checkpoint_shelf.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>

#include "cluster/files/block_stream.hpp"
#include "cluster/files/unused_name.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/protocol/log/checkpoint.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::string_view kHeading = "gracetree checkpoint 2\n";

class OtherCluster : public ForeignCheckpoint {
 public:
  OtherCluster() : ForeignCheckpoint("the checkpoint belongs to another cluster") {}
};

std::string read_exactly(std::istream& in, std::size_t bytes) {
  std::string out(bytes, '\0');
  if (!in.read(out.data(), static_cast<std::streamsize>(bytes)))
    throw Malformed("the checkpoint is cut short");
  return out;
}

}  // namespace

void CheckpointHeader::write(std::ostream& out) const {
  const std::string encoded = protocol::encode(*this);
  out << kHeading << pack(static_cast<std::uint32_t>(encoded.size())) << encoded;
}

CheckpointHeader CheckpointHeader::read(std::istream& in) {
  if (read_exactly(in, kHeading.size()) != kHeading) throw Malformed("it is no checkpoint of this release");
  const std::string size = read_exactly(in, sizeof(std::uint32_t));
  std::string_view rest = size;
  const auto bytes = take<std::uint32_t>(rest);
  if (bytes > protocol::kMaxFrameBytes) throw Malformed("the checkpoint's header is too large");
  try {
    return protocol::decode<CheckpointHeader>(read_exactly(in, bytes));
  } catch (const protocol::Malformed& error) {
    throw Malformed(fmt::format("the checkpoint's header cannot be read: {}", error.what()));
  }
}

CheckpointHeader CheckpointHeader::read(const fs::path& path) {
  const auto copy = FileCopy::open(path);
  BlockInput contents([&, index = std::size_t{0}]() mutable {
    return index < copy->manifest().chunks().size() ? copy->read(index++) : std::string();
  });
  return read(contents);
}

std::vector<Pin> pin_images(FileStore& store, const LastLoads& loads) {
  std::vector<Pin> pins;
  for (const LastLoad& load : loads) {
    if (load.image) pins.push_back(store.pin(*load.image));
  }
  return pins;
}

void CheckpointOwner::check(const CheckpointHeader& header) const {
  if (header.cluster != cluster) throw OtherCluster();
  if (!header.application.empty() && header.application != application) {
    throw ForeignCheckpoint(fmt::format("the checkpoint holds the data of application {:?}, and this is {:?}",
                                        header.application, application));
  }
}

CheckpointShelf::CheckpointShelf(fs::path folder, FileStore& store, CheckpointOwner owner,
                                 FileStore::Warn warn, std::size_t kept)
    : folder_(std::move(folder)),
      store_(store),
      owner_(std::move(owner)),
      warn_(std::move(warn)),
      kept_(kept) {}

fs::path CheckpointShelf::path_of(protocol::Position position) const {
  return folder_ / fmt::format("{:020}.checkpoint", position.value);
}

// Newest first.
std::vector<protocol::Position> CheckpointShelf::list() const {
  std::vector<protocol::Position> positions;
  for (const std::string& name : list_directory(folder_)) {
    protocol::Position position;
    std::from_chars(name.data(), name.data() + name.size(), position.value);
    if (folder_ / name == path_of(position) && !foreign_.contains(position)) positions.push_back(position);
  }
  std::ranges::reverse(positions);
  return positions;
}

void CheckpointShelf::open() {
  const std::lock_guard names_lock(names_mutex_);
  std::optional<protocol::Position> unread;
  for (const protocol::Position position : list()) {
    try {
      open_one(position);
    } catch (const OtherCluster& error) {
      warn_(fmt::format("ignoring {}: {}", path_of(position).string(), error.what()));
      foreign_.insert(position);
    } catch (const ForeignCheckpoint& error) {
      throw ForeignCheckpoint(fmt::format("{}: {}", path_of(position).string(), error.what()));
    } catch (const std::runtime_error& error) {
      if (warned_.insert(position).second)
        warn_(fmt::format("cannot use {}, which is kept: {}", path_of(position).string(), error.what()));
      if (!unread) unread = position;
    }
  }
  const std::lock_guard lock(mutex_);
  unread_ = unread;
}

std::vector<protocol::LogPoint> CheckpointShelf::peek() {
  const std::lock_guard names_lock(names_mutex_);
  std::vector<protocol::LogPoint> points;
  for (const protocol::Position position : list()) {
    try {
      const auto header = CheckpointHeader::read(path_of(position));
      owner_.check(header);
      if (header.point.position == position) points.push_back(header.point);
    } catch (const std::runtime_error&) {
      // open() says what is wrong with it.
    }
  }
  return points;
}

void CheckpointShelf::abandon(protocol::Position position) {
  if (fs::exists(path_of(position))) {
    const fs::path aside = unused_name(path_of(position).replace_extension("abandoned"));
    warn_(fmt::format("a checkpoint of a history that was given up is kept as {}", aside.string()));
    rename_durably(path_of(position), aside);
  }
  const std::lock_guard lock(mutex_);
  held_.erase(position);
}

void CheckpointShelf::abandon_all() {
  const std::lock_guard names_lock(names_mutex_);
  for (const protocol::Position position : list()) abandon(position);
}

void CheckpointShelf::open_one(protocol::Position position) {
  const std::vector<Held> newer = held();
  if (std::ranges::any_of(newer,
                          [&](const Held& each) { return each.checkpoint.point.position == position; }))
    return;
  const fs::path path = path_of(position);
  if (File(path, O_RDONLY).read_at(0, protocol::kOldCheckpointHeading.size()) ==
      protocol::kOldCheckpointHeading) {
    if (newer.empty() || newer.front().checkpoint.point.position < position) convert(position);
    return;
  }
  const auto header = CheckpointHeader::read(path);
  owner_.check(header);
  if (header.point.position != position) throw Malformed("its name is not its position");
  const Pin pin = store_.adopt(path);
  hold({.checkpoint = {header.point, *pin}, .last_loads = header.last_loads, .found = true});
}

// The old file gives way only to a flushed copy of all that it holds.
void CheckpointShelf::convert(protocol::Position position) {
  const File file(path_of(position), O_RDONLY);
  BlockInput old([&, offset = std::uint64_t{0}]() mutable {
    std::string block = file.read_at(offset, kBlockBytes);
    offset += block.size();
    return block;
  });
  protocol::CheckpointReader reader(old);
  const CheckpointHeader header{.cluster = reader.cluster_id(), .point = reader.point()};
  owner_.check(header);
  if (header.point.position != position) throw Malformed("its name is not its position");
  const Pin pin = store_.put([&](std::ostream& out) {
    header.write(out);
    while (const auto block = reader.next()) out << *block;
  });
  store_.link(*pin, path_of(position));
  hold({.checkpoint = {header.point, *pin}, .found = true});
}

void CheckpointShelf::hold(Held held) {
  const CheckpointFile checkpoint = held.checkpoint;
  std::vector<Pin> pins = pin_images(store_, held.last_loads);
  pins.push_back(store_.pin(checkpoint.file));
  held.pins = std::make_shared<const std::vector<Pin>>(std::move(pins));
  const std::lock_guard lock(mutex_);
  held_.insert_or_assign(checkpoint.point.position, std::move(held));
}

void CheckpointShelf::add(const CheckpointFile& checkpoint, const LastLoads& last_loads) {
  const std::lock_guard names_lock(names_mutex_);
  const protocol::Position position = checkpoint.point.position;
  if (foreign_.contains(position)) throw Error(path_of(position).string() + " belongs to another cluster");
  store_.link(checkpoint.file, path_of(position));
  hold({checkpoint, last_loads});
  {
    const std::lock_guard lock(mutex_);
    expected_images_.clear();
  }

  for (const Held& other : held()) {
    // Along one history, positions and batches rise together.
    const protocol::LogPoint& point = other.checkpoint.point;
    if (point.position <= position || point.batches > checkpoint.point.batches) continue;
    abandon(point.position);
  }

  std::vector<Held> sound = held();
  std::erase_if(sound, [this](const Held& each) { return !store_.is_flushed(each.checkpoint.file); });
  if (sound.size() < kept_) return;
  const auto complete =
      std::ranges::find_if(sound, [this](const Held& each) { return has_images(store_, each.last_loads); });
  const bool keeps_complete = kept_ > 1 && complete != sound.end();
  for (const protocol::Position old : list()) {
    if (keeps_complete && old == complete->checkpoint.point.position) continue;
    if (old >= std::min(position, sound[kept_ - 1].checkpoint.point.position)) continue;
    remove_file(path_of(old));
    const std::lock_guard lock(mutex_);
    held_.erase(old);
  }
}

void CheckpointShelf::expect_images(const LastLoads& loads) {
  std::vector<Pin> pins = pin_images(store_, loads);
  const std::lock_guard lock(mutex_);
  expected_images_ = std::move(pins);
}

void CheckpointShelf::link_again() {
  const std::lock_guard names_lock(names_mutex_);
  for (const Held& each : held()) {
    const auto& [point, file] = each.checkpoint;
    if (store_.is_flushed(file)) store_.link(file, path_of(point.position));
  }
}

void CheckpointShelf::clear() {
  const std::lock_guard names_lock(names_mutex_);
  for (const protocol::Position position : list()) remove_file(path_of(position));
  const std::lock_guard lock(mutex_);
  held_.clear();
  unread_.reset();
}

std::vector<CheckpointShelf::Held> CheckpointShelf::held() const {
  const std::lock_guard lock(mutex_);
  std::vector<Held> all;
  for (const auto& [position, held] : held_) all.push_back(held);
  return all;
}

bool CheckpointShelf::is_known() const {
  const std::lock_guard lock(mutex_);
  return !unread_ || (!held_.empty() && held_.begin()->first >= *unread_);
}

}  // namespace gracetree::cluster
