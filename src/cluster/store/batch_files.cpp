#include "cluster/store/batch_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <charconv>

#include "cluster/files/file_copy.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster {
namespace {

/// A reference starts with this, where a batch has its format and a piece its own mark.
constexpr char kReferenceMark = '\xfd';
/// The disk takes one step while the next is copied.
constexpr std::size_t kStepBytes = 1 << 20;

}  // namespace

std::optional<BatchReference> BatchReference::parse(std::string_view value) {
  if (!value.starts_with(kReferenceMark)) return std::nullopt;
  return protocol::decode<BatchReference>(protocol::without_checksum(value.substr(1)));
}

BatchReference BatchReference::to(const protocol::Frame& value) {
  if (const auto reference = parse(*value)) return *reference;
  const auto batch = protocol::open_batch(value);
  return {batch->previous, batch->point};
}

std::string BatchReference::value() const {
  return kReferenceMark + protocol::with_checksum(protocol::encode(*this));
}

fs::path BatchFiles::path_of(const protocol::LogPoint& point) const {
  return folder_ / fmt::format("{}-{:016x}", point.batches, point.hash);
}

void BatchFiles::write(const protocol::LogPoint& point, const Source& source) const {
  DraftFile draft(folder_);
  std::uint64_t written = 0;
  for (std::string_view bytes = source(); !bytes.empty(); bytes = source()) {
    if (written + bytes.size() > protocol::kMaxFrameBytes) throw Error("a batch is too large");
    draft.write_at(written, bytes);
    written += bytes.size();
  }
  draft.file()->sync_data();
  draft.rename_to(path_of(point));
}

void BatchFiles::write(const protocol::LogPoint& point, std::string_view frame) const {
  write(point, [&] { return take_bytes(frame, std::min(frame.size(), kStepBytes)); });
}

void BatchFiles::write_if_absent(const protocol::Batch& batch) const {
  if (!has(batch.point)) return write(batch.point, *batch.frame);
  sync_directory(folder_);  // Its writer flushed the bytes before naming the file, but perhaps not the name.
}

protocol::Frame BatchFiles::read(const protocol::LogPoint& point) const try {
  const File file(path_of(point), O_RDONLY);
  std::string bytes = file.read_at(0, std::min<std::uint64_t>(file.size(), protocol::kMaxFrameBytes));
  return XXH3_64bits(bytes.data(), bytes.size()) == point.hash ? protocol::share(std::move(bytes)) : nullptr;
} catch (const Error&) {
  if (has(point)) throw;
  return nullptr;
}

void BatchFiles::remove_through(std::uint64_t batches) const {
  for (const std::string& name : list_directory(folder_)) {
    std::uint64_t number = UINT64_MAX;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (number <= batches) remove_file(folder_ / name);
  }
}

std::uint64_t BatchFiles::bytes() const {
  std::uint64_t total = 0;
  for (const std::string& name : list_directory(folder_)) {
    std::error_code gone;
    const std::uint64_t size = fs::file_size(folder_ / name, gone);
    if (!gone) total += size;
  }
  return total;
}

void BatchFiles::prepare() const {
  make_directory(folder_);
  for (const std::string& name : list_directory(folder_)) {
    if (name.starts_with(DraftFile::kPrefix)) remove_file(folder_ / name);
  }
}

}  // namespace gracetree::cluster
