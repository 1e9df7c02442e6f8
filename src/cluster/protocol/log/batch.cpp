#include "cluster/protocol/log/batch.hpp"

#include <xxhash.h>

#include <algorithm>

namespace gracetree::protocol {
namespace {

// A record is a number, its update, and whatever its flags call for. The number is twice the update's size,
// plus one if the flags follow the update. Without flags, a record is an update with no handler, which
// retires as much as the previous record and is that client's next. In format 1 the flags always came first,
// and the number was the size.
constexpr std::uint8_t kHasHandler = 1;    // Kind and payload follow.
constexpr std::uint8_t kNamesClient = 2;   // Client and its sequence follow.
constexpr std::uint8_t kSameClient = 4;    // The previous record's client, with its next sequence.
constexpr std::uint8_t kNamesRetired = 8;  // Retired bytes follow; otherwise they are the previous record's.
constexpr std::uint8_t kAllFlags = kHasHandler | kNamesClient | kSameClient | kNamesRetired;

constexpr std::uint64_t kMaxSkipped = std::uint64_t{1} << 60;

std::uint8_t implied_flags(std::uint64_t previous_client) { return previous_client != 0 ? kSameClient : 0; }

/// `record` holds the previous record's values, and the new one's update.
void read_flagged_fields(Decoder& decoder, std::uint8_t flags, Record& record) {
  require(flags <= kAllFlags, "a record has unknown flags");
  if ((flags & kNamesRetired) != 0) decoder(record.retired_bytes);
  require(record.retired_bytes <= kMaxRetiredBytes, "a record retires too much");
  if ((flags & kHasHandler) != 0) decoder(record.handler_kind, record.handler_payload);
  if ((flags & kNamesClient) != 0) {
    decoder(record.client, record.client_sequence);
  } else if ((flags & kSameClient) != 0) {
    ++record.client_sequence;
  } else {
    record.client = record.client_sequence = 0;
  }
}

/// Decodes each record into `record`, and calls `visit`.
[[gnu::flatten]] void read_records(std::string_view bytes, std::uint8_t version, Record& record, auto visit) {
  Decoder decoder(bytes);
  while (!decoder.done()) {
    std::uint8_t flags = 0;
    if (version == 1) {
      decoder(flags, record.update);
    } else {
      std::uint64_t number = 0;
      decoder(number);
      record.update = decoder.take(number / 2);
      if (number % 2 == 0) {
        record.client_sequence += record.client != 0 ? 1 : 0;
        visit();
        continue;
      }
      decoder(flags);
    }
    read_flagged_fields(decoder, flags, record);
    visit();
    record.handler_kind = 0;
    record.handler_payload = {};
  }
}

}  // namespace

void Run::tally(const Record& record) {
  if (record.client != 0) {
    const ClientSpan span{record.client, record.client_sequence, count_, 1};
    if (clients_.empty() || !clients_.back().extend(span)) clients_.push_back(span);
  }
  ++count_;
  if (!record.update.empty() || record.handler_kind != 0) ++changes_;
  load_ += Load::of(record);
  last_retired_ = record.retired_bytes;
  last_client_ = record.client;
  last_client_sequence_ = record.client_sequence;
}

[[gnu::flatten]] void Run::append(const Record& record) {
  std::uint8_t flags = record.handler_kind != 0 ? kHasHandler : 0;
  if (record.client != 0) {
    const bool follows = record.client == last_client_ && record.client_sequence == last_client_sequence_ + 1;
    flags |= follows ? kSameClient : kNamesClient;
  }
  if (record.retired_bytes != last_retired_) flags |= kNamesRetired;
  const bool flagged = flags != implied_flags(last_client_);
  std::string& bytes = records_.edit();
  // The few bytes that follow a large update must not move it.
  if (record.update.size() > kLargeRunBytes)
    reserve_long(bytes, bytes.size() + Load::of(record).log + kRunBytes);
  Encoder encoder(bytes);
  encoder(2 * record.update.size() + (flagged ? 1 : 0));
  bytes.append(record.update);
  if (flagged) encoder(flags);
  if ((flags & kNamesRetired) != 0) encoder(record.retired_bytes);
  if ((flags & kHasHandler) != 0) encoder(record.handler_kind, record.handler_payload);
  if ((flags & kNamesClient) != 0) encoder(record.client, record.client_sequence);
  steps_ += record.steps;
  tally(record);
}

void Run::for_each(Position position, const std::function<void(const LoggedRecord&)>& visit) const {
  LoggedRecord record{{}, position, origin, member};
  read_records(records_.view(), kFormatVersion, record, [&] {
    visit(record);
    record.position = record.position.next();
  });
}

void Run::tally_decoded(std::uint8_t version) {
  require(records_.view().size() <= kRunBytes + kMaxRecordBytes + 128, "a run is too large");
  Record record;
  if (version == 1) {
    const SharedBlob old = std::exchange(records_, {});
    read_records(old.view(), 1, record, [&] { append(record); });
  } else {
    read_records(records_.view(), kFormatVersion, record, [&] { tally(record); });
  }
  require(count_ > 0, "a run is empty");
}

void BatchBody::after_decode() const {
  require(std::max({freed_through, healthy_through, reclaimed_through}) <= previous.position,
          "it frees ahead of the log");
  require(!punctual || punctual->through.position <= previous.position, "it ends a wait ahead of the log");
  require(skipped <= kMaxSkipped, "it skips too far");
  require(!switches_to || (runs.size() == 1 && runs.front().count() == 1), "a Switch shares its batch");
}

Batch::Batch(BatchBody body, Frame bytes) : BatchBody(std::move(body)), frame(std::move(bytes)) {
  point.batches = previous.batches + 1;
  point.position = {previous.position.value + skipped + 1};
  for (const Run& run : runs) point.position.value += run.count();
  // The frame holds the previous hash, so this one covers the whole log.
  point.hash = XXH3_64bits(frame->data(), frame->size());
  point.offset = previous.offset + frame->size() + kBatchOverheadBytes;
}

bool Batch::expedited() const {
  return std::any_of(runs.begin(), runs.end(), [](const Run& run) { return run.expedited; });
}

bool Batch::has_large_run() const {
  return std::ranges::any_of(runs, [](const Run& run) { return run.size() > kLargeRunBytes; });
}

const LogPoint& Delivery::point() const { return batch_->point; }
bool Delivery::expedited() const { return batch_->expedited(); }

Position Delivery::freed_through() const {
  return std::max(batch_->freed_through, std::min(freed_since_, batch_->previous.position));
}

Position Delivery::reclaimed_through() const { return std::max(freed_through(), batch_->reclaimed_through); }

void Delivery::for_each_record(const std::function<void(const LoggedRecord&)>& visit) const {
  batch_->for_each_run([&](const Run& run, Position position) { run.for_each(position, visit); });
}

const std::optional<Stage>& Delivery::switches_to() const { return batch_->switches_to; }
const Frame& Delivery::frame() const { return batch_->frame; }
std::uint64_t Delivery::records() const {
  return batch_->point.position.value - batch_->previous.position.value - batch_->skipped - 1;
}
std::chrono::sys_time<std::chrono::milliseconds> Delivery::time() const {
  return std::chrono::sys_time<std::chrono::milliseconds>(std::chrono::milliseconds(batch_->time_ms));
}
bool Delivery::format1() const { return batch_->format() == 1; }

std::vector<Position> Delivery::handled() const {
  std::vector<Position> tickets;
  for (const Control& control : batch_->controls) {
    if (const auto* done = std::get_if<Handled>(&control))
      tickets.insert(tickets.end(), done->tickets.begin(), done->tickets.end());
  }
  return tickets;
}

}  // namespace gracetree::protocol
