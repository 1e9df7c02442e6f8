// The keys are the log's own. A value is the batch and then its hash, and the head is the span.
#include "cluster/store/archive.hpp"

#include <xxhash.h>

#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"
#include "cluster/protocol/log/log_store.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster {
namespace {

/// Keeps each write short.
constexpr std::uint64_t kErasePerWrite = 1024;

std::string_view checked_frame(std::string_view value) {
  const auto frame = take_bytes(value, value.size() - std::min(value.size(), sizeof(std::uint64_t)));
  if (value != pack(XXH3_64bits(frame.data(), frame.size()))) throw Malformed("a batch in it is damaged");
  return frame;
}

protocol::Frame stored_value(const protocol::Batch& batch) {
  std::string value;
  value.reserve(batch.frame->size() + sizeof batch.point.hash);
  put(value.append(*batch.frame), batch.point.hash);
  return protocol::share(std::move(value));
}

}  // namespace

Archive::Archive(const fs::path& folder) {
  make_directory(folder);
  store_ = open_local_store(folder / "log.sqlite");
  sync_directory(folder);
  adopt(store_->execute({}).head);
}

void Archive::adopt(std::string head) {
  head_ = std::move(head);
  if (std::string_view in = head_; !in.empty())
    span_ = {take<std::uint64_t>(in), take<std::uint64_t>(in), take<std::uint64_t>(in)};
}

Archive::Page Archive::read(const protocol::KeyRange& range) const {
  Page page{.values = store_->execute({.read = range}).values};
  for (const auto& value : page.values) page.frames.push_back(checked_frame(*value));
  return page;
}

void Archive::update(std::uint64_t erased, const Batches& batches) {
  if (erased <= span_.erased && batches.empty()) return;
  Span span = span_;
  protocol::StoreRequest request{.if_head = head_};
  if (erased > span.through) {
    span = {erased, erased};
  } else {
    span.erased = std::clamp(erased, span.erased, span.erased + kErasePerWrite);
  }
  request.erase = protocol::batches_between(span_.erased, span.erased);
  for (const auto& batch : batches) {
    if (batch->previous.batches != span.through || (span.hash != 0 && batch->previous.hash != span.hash))
      throw Malformed("it holds another history than the log");
    span.through = batch->point.batches;
    span.hash = batch->point.hash;
    request.puts.emplace_back(protocol::batch_key(span.through), stored_value(*batch));
  }
  const auto head = protocol::share(pack(span.erased, span.through, span.hash));
  request.puts.emplace_back(protocol::kHeadKey, head);
  // A write that was reported as failed may have taken effect.
  adopt(store_->execute(request).head);
  if (head_ != *head) throw Error("an earlier write took effect after all");
}

}  // namespace gracetree::cluster
