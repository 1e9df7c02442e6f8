#include "cluster/protocol/log/log_store.hpp"

#include <xxhash.h>

#include "cluster/protocol/log/pieces.hpp"

namespace gracetree::protocol {
namespace {

constexpr std::uint8_t kFirstFormatWithChecksum = 3;
constexpr std::uint64_t kMaxPageBatches = 64;
/// Erasing a whole trimmed stretch at once would stall the commits behind it, in etcd.
constexpr std::uint64_t kErasePerWrite = 128;
/// A takeover replays the batches after the stored ledger; reading one costs about as much as this many
/// bytes.
constexpr std::uint64_t kReplayCostPerBatch = 2048;
constexpr std::uint64_t kMinCostBetweenSaves = 1 << 20;
/// Saving a large ledger slows one commit, so it is done less often.
constexpr std::uint64_t kCostPerLedgerByte = 16;
constexpr int kProbesPerAllowance = 12;
constexpr std::size_t kMaxOpenRequests = 256;
constexpr std::size_t kMostPuts = 64;

std::string checksum_of(std::string_view bytes) {
  XXH64_canonical_t checksum;
  XXH64_canonicalFromHash(&checksum, XXH3_64bits(bytes.data(), bytes.size()));
  return {std::begin(checksum.digest), std::end(checksum.digest)};
}

/// Gives a write the effect of the next one too, unless it would become too long. The head stays its last
/// put.
bool join(StoreRequest& write, const StoreRequest& next, std::uint64_t most_bytes) {
  if (write.puts.size() + next.puts.size() > kMostPuts || write.bytes() + next.bytes() > most_bytes)
    return false;
  for (const auto& put : next.puts) {
    std::erase_if(write.puts, [&](const auto& earlier) { return earlier.first == put.first; });
    write.puts.push_back(put);
  }
  if (next.erase) write.erase = KeyRange{write.erase.value_or(*next.erase).begin, next.erase->end};
  return true;
}

}  // namespace

std::string with_checksum(std::string encoded) {
  encoded += checksum_of(encoded);
  return encoded;
}

// Damage that lowers the format leaves the checksum behind as trailing bytes, which do not decode.
std::string_view without_checksum(std::string_view stored) {
  if (stored.empty() || static_cast<std::uint8_t>(stored.front()) < kFirstFormatWithChecksum) return stored;
  const auto encoded = stored.substr(0, stored.size() - std::min(stored.size(), sizeof(XXH64_canonical_t)));
  require(stored.substr(encoded.size()) == checksum_of(encoded), "a stored value fails its checksum");
  return encoded;
}

std::string batch_key(std::uint64_t number) {
  const std::string digits = std::to_string(number);
  return "log/" + std::string(20 - digits.size(), '0') + digits;
}

KeyRange batches_between(std::uint64_t after, std::uint64_t through) {
  return {batch_key(after + 1), batch_key(through + 1)};
}

bool LogStore::Pending::includes(std::uint64_t id) const {
  return std::find(attempts.begin(), attempts.end(), id) != attempts.end();
}

std::uint64_t LogStore::issue(StoreRequest request, Time now) {
  const std::uint64_t id = request.id = next_id_++;
  const bool is_linearizable = request.if_head || request.ordered;
  issued_[id] = {now, is_linearizable};
  issued_at_ = now;
  if (is_linearizable) proof_asked_at_ = now;
  probe_at_ = Time::max();
  if (issued_.size() > kMaxOpenRequests) issued_.erase(issued_.begin());
  driver_.store(std::move(request));
  return id;
}

void LogStore::attempt(Pending& pending, Time now) {
  note_attempt(pending, issue(pending.request, now), now);
}

void LogStore::note_attempt(Pending& pending, std::uint64_t id, Time now) const {
  pending.attempts.push_back(id);
  if (pending.attempts.size() > kMaxOpenRequests) pending.attempts.erase(pending.attempts.begin());
  // Waiting longer as it ages keeps a slow store from being buried in repeats.
  const Duration usual = std::max<Duration>(2 * config_.heartbeat, 3 * write_time_);
  pending.retry_at =
      now + std::min(usual + (now - pending.since) / 4, config_.store_timeout) + allowance_ / 2;
}

void LogStore::write(const Head& head, StoreRequest request, Time now) {
  request.if_head = writes_.empty() ? head_bytes_ : writes_.back().head_bytes();
  request.puts.emplace_back(kHeadKey, share(with_checksum(encode(head))));
  attempt(writes_.emplace_back(Write{{std::move(request), now}, head}), now);
}

// The writes that were overtaken have probably taken effect since. A request that began with one of them
// would then fail, so the first overtaker begins another.
void LogStore::repeat_writes(Time now) {
  const auto overtaker = std::ranges::find(writes_, kLongAgo, &Write::retry_at);
  for (auto first = writes_.begin(); first != writes_.end();) {
    StoreRequest joined = first->request;
    auto end = std::next(first);
    while (end != writes_.end() && end != overtaker && join(joined, end->request, most_bytes(0))) ++end;
    const std::uint64_t id = issue(std::move(joined), now);
    for (; first != end; ++first) note_attempt(*first, id, now);
  }
}

void LogStore::read(KeyRange range, Time now) {
  attempt(read_.emplace(Pending{StoreRequest{.read = std::move(range)}, now}), now);
}

void LogStore::claim(Address self, std::uint64_t nonce, Time now) {
  ensure(writes_.empty(), "a claim follows no pending write");
  StoreRequest request;
  if (!config_.coordinators.is_lone()) request.erase = pieces_of(head_.point.batches + 1);
  write({config_.cluster_id, head_.epoch.next(), self, nonce, 0, true, head_.point, head_.saved, head_.erased,
         head_.losses, head_.feature_level},
        std::move(request), now);
  // The first commit saves the ledger, so that one takeover after another does not replay ever more.
  unsaved_cost_ = kMinCostBetweenSaves;
  ledger_bytes_ = 0;
}

// A lone coordinator's store has no heartbeats that a long write could hold up.
std::uint64_t LogStore::most_bytes(std::uint64_t usual_bytes) const {
  return config_.coordinators.is_lone() ? UINT64_MAX : 2 * std::max(usual_bytes, config_.batch_bytes);
}

std::pair<std::string, Frame> LogStore::next_value(const Batch& batch, std::uint64_t usual_bytes, Time now) {
  if (deposit_ && deposit_->reference) return {batch_key(batch.point.batches), deposit_->reference};
  const std::uint64_t most = most_bytes(usual_bytes);
  if (!unfinished_) {
    if (batch.frame->size() <= most) return {batch_key(batch.point.batches), batch.frame};
    unfinished_ = Unfinished{most, write_time_};
  }
  Unfinished& rest = *unfinished_;
  // Where distance and not size makes a write slow, fewer pieces are better.
  if (now - std::exchange(rest.piece_at, now) < 2 * rest.usual_write_time &&
      rest.piece_bytes < 8 * config_.batch_bytes)
    rest.piece_bytes *= 2;
  auto piece = piece_of(batch.point.batches, *batch.frame, rest.offset, rest.piece_bytes);
  rest.offset += rest.piece_bytes;
  if (!is_continued(*piece.second)) unfinished_.reset();
  return piece;
}

void LogStore::commit(const std::shared_ptr<const Batch>& batch, std::uint64_t usual_bytes,
                      const Ledger& ledger, const Losses& losses, bool sure, Time now) {
  ensure(!writing() || (batch != nullptr && !deposit_ && !unfinished_ && fits_one_write(*batch, usual_bytes)),
         "only a whole batch follows a pending write");
  const Head& before = writes_.empty() ? head_ : writes_.back().head;
  ensure(ledger.point() == before.point && (batch == nullptr || batch->previous == before.point),
         "a commit extends the head");
  ensure(batch != nullptr || !unfinished_, "nothing comes between the pieces of a batch");
  ensure(!deposit_ || (batch != nullptr && batch->point == deposit_->point),
         "a deposit serves its own batch");
  if (batch != nullptr && !deposit_ && batch->has_large_run() && !fits_one_write(*batch, usual_bytes)) {
    deposit_ = Deposit{batch->point, next_id_++, now + 2 * config_.store_timeout + allowance_};
    return driver_.store({.id = deposit_->request, .deposit = batch});
  }
  Head head = before;
  ++head.writes;
  head.sure = sure;
  head.losses = losses;
  StoreRequest request;
  if (unsaved_cost_ >= std::max(kMinCostBetweenSaves, kCostPerLedgerByte * ledger_bytes_) ||
      head.saved < ledger.trimmed().batches) {
    request.puts.emplace_back(kLedgerKey, share(with_checksum(encode(ledger))));
    head.saved = ledger.point().batches;
    ledger_bytes_ = request.puts.back().second->size();
    unsaved_cost_ = 0;
  }
  if (ledger.trimmed().batches > before.erased) {
    head.erased = ledger.trimmed().batches;
    if (!config_.coordinators.is_lone()) head.erased = std::min(head.erased, before.erased + kErasePerWrite);
    request.erase = batches_between(before.erased, head.erased);
  }
  if (batch != nullptr) request.puts.push_back(next_value(*batch, usual_bytes, now));
  if (batch != nullptr && !unfinished_) {
    deposit_.reset();
    head.point = batch->point;
    head.feature_level = batch->feature_level;
    unsaved_cost_ += batch->frame->size() + kReplayCostPerBatch;
  }
  write(head, std::move(request), now);
}

void LogStore::read_ledger(Time now) { read({kLedgerKey, std::string(kLedgerKey) + "~"}, now); }

void LogStore::read_batches(std::uint64_t after, Time now, bool can_wait) {
  std::uint64_t through = after + page_batches_ / (can_wait ? 2 : 1);
  if (unfinished_) through = std::clamp(head_.point.batches, after + 1, through);
  read(batches_between(after, through), now);
}

void LogStore::abandon() {
  writes_.clear();
  read_.reset();
  deposit_.reset();
  unfinished_.reset();
}

void LogStore::retry_now() {
  probe_at_ = kLongAgo;
  if (!writes_.empty()) writes_.front().retry_at = kLongAgo;
  if (read_) read_->retry_at = kLongAgo;
}

void LogStore::allow(Duration allowance, Time now) {
  if (allowance < allowance_ && now - allowed_at_ < config_.link_timeout) return;
  allowance_ = allowance;
  allowed_at_ = now;
}

void LogStore::note_failure(const StoreReply& reply, Time now) {
  error_ = reply.error.value_or("");
  // Requests that hang through an election fail when it ends.
  probe_at_ = std::min(probe_at_, now + config_.heartbeat / 4);
  const auto hasten = [&](Pending& pending) {
    if (pending.attempts.back() == reply.id)
      pending.retry_at = std::min(pending.retry_at, now + config_.heartbeat / 4);
  };
  std::ranges::for_each(writes_, hasten);
  if (read_) hasten(*read_);
}

LogStore::HeadChange LogStore::follow_head(const StoreReply& reply, Time now) {
  if (reply.head == head_bytes_) return HeadChange::kNone;
  const Head head = decode_stored<Head>(reply.head);
  require(reply.head.empty() || head.cluster_id == config_.cluster_id, "it belongs to another cluster");
  const bool newer = std::pair(head.epoch, head.writes) > std::pair(head_.epoch, head_.writes);
  if (!newer && reply.id < head_known_from_) return HeadChange::kNone;
  const auto last = std::ranges::find(writes_, reply.head, &Write::head_bytes);
  const bool written = last != writes_.end();
  if (written) write_time_ += (now - last->since - write_time_) / 4;
  writes_.erase(writes_.begin(), written ? last + 1 : writes_.end());
  head_ = head;
  head_bytes_ = reply.head;
  head_known_from_ = next_id_;
  return written ? HeadChange::kWritten : HeadChange::kForeign;
}

LogStore::News LogStore::receive(StoreReply reply, Time now) {
  News news;
  if (deposit_ && deposit_->awaited_until && reply.id == deposit_->request) {
    deposit_->awaited_until.reset();
    deposit_->reference = reply.reference;
  }
  const auto issued = issued_.extract(reply.id);
  if (issued.empty()) return news;
  if (reply.error) {
    note_failure(reply, now);
    return news;
  }
  news.head = follow_head(reply, now);
  // A write that is answered and still pending has overtaken another, and those behind it fail too.
  for (Write& write : writes_) {
    if (write.attempts.back() == reply.id) write.retry_at = kLongAgo;
  }
  if (reply.head == head_bytes_) {
    const Issued& asked = issued.mapped();
    if (asked.is_linearizable) confirmed_at_ = std::max(confirmed_at_, asked.at);
    seen_at_ = std::max(seen_at_, asked.at);
    answered_at_ = std::max(answered_at_, std::min(now, asked.at + allowance_));
  }
  if (news.head != HeadChange::kNone) error_.clear();
  if (read_ && read_->includes(reply.id)) {
    read_.reset();
    std::uint64_t largest = 1;
    for (const Frame& value : reply.values) largest = std::max<std::uint64_t>(largest, value->size());
    page_batches_ = std::clamp<std::uint64_t>(config_.window_bytes / largest, 2, kMaxPageBatches);
    news.values = std::move(reply.values);
  }
  return news;
}

void LogStore::poll(PollClock& clock, Duration probe_interval, bool needs_proof) {
  if (deposit_ && deposit_->awaited_until && clock.due(*deposit_->awaited_until))
    deposit_->awaited_until.reset();
  if (std::ranges::any_of(writes_, [&](const Write& write) { return clock.now() >= write.retry_at; }))
    repeat_writes(clock.now());
  for (const Write& write : writes_) clock.wake_by(write.retry_at);
  if (read_ && clock.now() >= read_->retry_at) attempt(*read_, clock.now());
  if (read_) clock.wake_by(read_->retry_at);
  // Probes that wait for a slow store must not take all the driver's threads.
  if (seen_at_ < issued_at_) probe_interval = std::max(probe_interval, allowance_ / kProbesPerAllowance);
  const Duration slack = std::min(config_.heartbeat_slack(), probe_interval / 2);
  // A pending write brings its own proof, and should not wait for the flush of another.
  const bool ordered = needs_proof && writes_.empty();
  const Time& asked_at = ordered ? proof_asked_at_ : issued_at_;
  if (clock.due(probe_at_) || clock.due(asked_at + probe_interval - slack, slack))
    issue({.ordered = ordered}, clock.now());
  clock.wake_by(asked_at + probe_interval);
}

}  // namespace gracetree::protocol
