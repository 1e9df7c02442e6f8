#include "cluster/protocol/log/batch.hpp"

#include <xxhash.h>

#include <algorithm>

namespace gracetree::protocol {
namespace {

// A record is its flags and update, and then whatever the flags call for.
constexpr std::uint8_t kHasHandler = 1;    // Kind and payload follow.
constexpr std::uint8_t kNamesClient = 2;   // Client and its sequence follow.
constexpr std::uint8_t kSameClient = 4;    // The previous record's client, with its next sequence.
constexpr std::uint8_t kNamesRetired = 8;  // Retired bytes follow; otherwise they are the previous record's.
constexpr std::uint8_t kAllFlags = kHasHandler | kNamesClient | kSameClient | kNamesRetired;

}  // namespace

Load Load::of(const Record& record) {
  const std::uint64_t handler =
      record.handler_kind == 0 ? 0 : record.handler_payload.size() + kHandlerOverheadBytes;
  return {.log = record.update.size() + handler, .retired = record.retired_bytes, .handlers = handler};
}

Load& Load::operator+=(const Load& other) {
  log += other.log;
  retired += other.retired;
  handlers += other.handlers;
  return *this;
}

Load& Load::operator-=(const Load& other) {
  log -= other.log;
  retired -= other.retired;
  handlers -= other.handlers;
  return *this;
}

void Run::tally(const Record& record) {
  ++count_;
  load_ += Load::of(record);
  last_retired_ = record.retired_bytes;
  last_client_ = record.client;
  last_client_sequence_ = record.client_sequence;
}

void Run::append(const Record& record) {
  std::uint8_t flags = record.handler_kind != 0 ? kHasHandler : 0;
  if (record.client != 0) {
    const bool follows = record.client == last_client_ && record.client_sequence == last_client_sequence_ + 1;
    flags |= follows ? kSameClient : kNamesClient;
  }
  if (record.retired_bytes != last_retired_) flags |= kNamesRetired;
  Encoder encoder(records_.bytes);
  encoder(flags, record.update);
  if ((flags & kNamesRetired) != 0) encoder(record.retired_bytes);
  if ((flags & kHasHandler) != 0) encoder(record.handler_kind, record.handler_payload);
  if ((flags & kNamesClient) != 0) encoder(record.client, record.client_sequence);
  tally(record);
}

void Run::for_each(const std::function<void(const Record&)>& visit) const {
  Decoder decoder(records_.bytes);
  Record record;
  while (!decoder.done()) {
    std::uint8_t flags = 0;
    decoder(flags, record.update);
    require(flags <= kAllFlags, "a record has unknown flags");
    if ((flags & kNamesRetired) != 0) decoder(record.retired_bytes);
    record.handler_kind = 0;
    record.handler_payload = {};
    if ((flags & kHasHandler) != 0) decoder(record.handler_kind, record.handler_payload);
    if ((flags & kNamesClient) != 0) {
      decoder(record.client, record.client_sequence);
    } else if ((flags & kSameClient) != 0) {
      ++record.client_sequence;
    } else {
      record.client = record.client_sequence = 0;
    }
    visit(record);
  }
}

void Run::after_decode() {
  require(records_.bytes.size() <= kRunBytes + kMaxRecordBytes + 64, "a run is too large");
  for_each([this](const Record& record) {
    require(record.retired_bytes <= kMaxRetiredBytes, "a record retires too much");
    tally(record);
  });
  require(count_ > 0, "a run is empty");
}

Batch::Batch(BatchBody body, Frame bytes) : BatchBody(std::move(body)), frame(std::move(bytes)) {
  point.batches = previous.batches + 1;
  point.position = previous.position.next();
  for (const Run& run : runs) point.position.value += run.count();
  // The frame holds the previous hash, so this one covers the whole log.
  point.hash = XXH3_64bits(frame->data(), frame->size());
  point.offset = previous.offset + frame->size() + kBatchOverheadBytes;
}

bool Batch::expedited() const {
  return std::any_of(runs.begin(), runs.end(), [](const Run& run) { return run.expedited; });
}

const LogPoint& Delivery::point() const { return batch_->point; }
bool Delivery::expedited() const { return batch_->expedited(); }

Position Delivery::freed_through() const {
  return std::max(batch_->freed_through, std::min(freed_since_, batch_->previous.position));
}

void Delivery::for_each_record(const std::function<void(const LoggedRecord&)>& visit) const {
  batch_->for_each_run([&](const Run& run, Position position) {
    run.for_each([&](const Record& record) {
      visit(LoggedRecord{record, position, run.origin});
      position = position.next();
    });
  });
}

}  // namespace gracetree::protocol
