// The keys are the log's own. A value is the batch, or a reference to its file, and then the hash of that.
// The head is the span.
#include "cluster/store/archive.hpp"

#include <fcntl.h>
#include <xxhash.h>

#include "cluster/files/leads_to.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"
#include "cluster/store/local_store.hpp"

namespace gracetree::cluster {
namespace {

/// These keep each write short.
constexpr std::uint64_t kErasePerWrite = 1024;
constexpr std::uint64_t kShrinkBytesPerWrite = 8 << 20;
/// Lists the batches that are files, so that a missing one is noticed.
constexpr const char* kFilesKey = "files";

std::string_view checked_frame(std::string_view value) {
  const auto frame = take_bytes(value, value.size() - std::min(value.size(), sizeof(std::uint64_t)));
  if (value != pack(XXH3_64bits(frame.data(), frame.size()))) throw Malformed("a batch in it is damaged");
  return frame;
}

protocol::Frame with_hash(std::string_view bytes, std::uint64_t hash) {
  std::string value;
  value.reserve(bytes.size() + sizeof hash);
  put(value.append(bytes), hash);
  return protocol::share(std::move(value));
}

protocol::Frame with_hash(std::string_view bytes) {
  return with_hash(bytes, XXH3_64bits(bytes.data(), bytes.size()));
}

}  // namespace

Archive::Archive(const fs::path& folder) : files_(folder) {
  files_.prepare();
  store_ = open_local_store(folder / "log.sqlite");
  for (const char* name : {"log.sqlite", "log.sqlite-wal"})
    sqlite_files_.emplace(folder / name, File(folder / name, O_PATH));
  sync_directory(folder);
  execute({});
}

void Archive::require_in_place() const {
  for (const auto& [path, file] : sqlite_files_) {
    if (!cluster::leads_to(path, file)) throw Malformed(path.string() + " was deleted or replaced");
  }
}

// A trim takes a file off the list before it removes it, so it causes no false answer.
std::optional<protocol::LogPoint> Archive::find_missing_file() const {
  const std::lock_guard lock(in_files_mutex_);
  const auto missing = std::ranges::find_if_not(in_files_, std::bind_front(&BatchFiles::has, &files_));
  return missing == in_files_.end() ? std::nullopt : std::optional(*missing);
}

void Archive::execute(protocol::StoreRequest request) {
  request.read = {kFilesKey, std::string(kFilesKey) + "~"};
  auto reply = store_->execute(request);
  if (!reply.values.empty()) {
    const std::lock_guard lock(in_files_mutex_);
    in_files_ = protocol::decode<decltype(in_files_)>(checked_frame(*reply.values.front()));
  }
  head_ = std::move(reply.head);
  if (std::string_view in = head_; !in.empty())
    span_ = {take<std::uint64_t>(in), take<std::uint64_t>(in), take<std::uint64_t>(in)};
}

Archive::Page Archive::read(const protocol::KeyRange& range) const {
  Page page{.values = store_->execute({.read = range}).values};
  for (auto& value : page.values) {
    std::string_view frame = checked_frame(*value);
    if (const auto reference = BatchReference::parse(frame)) {
      // The file may be copied again, or trimmed, at any moment.
      if (!files_.has(reference->point)) break;
      value = files_.read(reference->point);
      if (!value && !files_.has(reference->point)) break;
      if (!value) throw Malformed("the file of a batch in it is damaged");
      frame = *value;
    }
    page.frames.push_back(frame);
  }
  return page;
}

std::shared_ptr<const protocol::Batch> Archive::batch(std::uint64_t number) const {
  const Page page = read(protocol::batches_between(number - 1, number));
  return page.frames.empty() ? nullptr
                             : protocol::open_batch(protocol::share(std::string(page.frames.front())));
}

// Each batch holds the hash of the one before.
bool Archive::leads_to(protocol::LogPoint end, std::uint64_t after) const {
  while (end.batches > after) {
    const auto last = batch(end.batches);
    if (!last || last->point != end) return false;
    end = last->previous;
  }
  return true;
}

// Returns the batch's value, once any file that it refers to is on disk.
protocol::Frame Archive::store_value(const protocol::Batch& batch) const {
  if (!batch.has_large_run()) return with_hash(*batch.frame, batch.point.hash);
  files_.write_if_absent(batch);
  return with_hash(BatchReference{batch.previous, batch.point}.value());
}

// Files cannot use the pages that a trim has freed, so the database shrinks at least as fast as they grow.
void Archive::make_room_for(const Batches& batches) {
  std::uint64_t bytes = kShrinkBytesPerWrite;
  for (const auto& batch : batches) bytes += batch->has_large_run() ? batch->frame->size() : 0;
  try {
    shrink_local_store(*store_, bytes);
  } catch (const Malformed&) {
    throw;
  } catch (const Error&) {
    // Moving pages takes room too, and a trim may still fit.
  }
}

void Archive::update(std::uint64_t erased, const Batches& batches) {
  make_room_for(batches);
  if (erased <= span_.erased && batches.empty()) return;
  Span span = span_;
  protocol::StoreRequest request{.if_head = head_};
  if (erased > span.through) {
    span = {erased, erased};
  } else {
    span.erased = std::clamp(erased, span.erased, span.erased + kErasePerWrite);
  }
  request.erase = protocol::batches_between(span_.erased, span.erased);
  auto in_files = in_files_;
  std::erase_if(in_files, [&](const protocol::LogPoint& point) { return point.batches <= span.erased; });
  for (const auto& batch : batches) {
    if (batch->previous.batches != span.through || (span.hash != 0 && batch->previous.hash != span.hash))
      throw Malformed("it holds another history than the log");
    span.through = batch->point.batches;
    span.hash = batch->point.hash;
    request.puts.emplace_back(protocol::batch_key(span.through), store_value(*batch));
    if (batch->has_large_run()) in_files.push_back(batch->point);
  }
  if (in_files != in_files_) request.puts.emplace_back(kFilesKey, with_hash(protocol::encode(in_files)));
  const auto head = protocol::share(pack(span.erased, span.through, span.hash));
  request.puts.emplace_back(protocol::kHeadKey, head);
  const bool erases = span.erased > span_.erased;
  // A write that was reported as failed may have taken effect.
  execute(std::move(request));
  if (head_ != *head) throw Error("an earlier write took effect after all");
  if (erases) files_.remove_through(span.erased);
}

}  // namespace gracetree::cluster
