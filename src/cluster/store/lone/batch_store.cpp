#include "cluster/store/lone/batch_store.hpp"

#include <algorithm>

#include "cluster/io/bytes.hpp"
#include "cluster/protocol/log/log_store.hpp"

namespace gracetree::cluster::lone {
namespace {

std::uint64_t batch_number(const std::string& key) { return std::stoull(key.substr(key.find('/') + 1)); }

}  // namespace

/// The body of a record.
struct BatchStore::Entry {
  std::uint64_t erased = 0;
  std::uint64_t batches = 0;
  Commit ledger_commit = 0;
  std::string_view head;
  std::string_view ledger;  // If this record is ledger_commit.
  std::string_view batch;   // Number `batches`, if this record adds it.

  [[nodiscard]] std::string encode() const {
    auto out = pack(erased, batches, ledger_commit);
    protocol::reserve_long(
        out, out.size() + 3 * sizeof(std::uint32_t) + head.size() + ledger.size() + batch.size());
    for (const auto part : {head, ledger, batch}) {
      put(out, static_cast<std::uint32_t>(part.size()));
      out += part;
    }
    return out;
  }

  static Entry decode(std::string_view in) {
    const auto part = [&] { return take_bytes(in, take<std::uint32_t>(in)); };
    return {take<std::uint64_t>(in), take<std::uint64_t>(in), take<Commit>(in), part(), part(), part()};
  }
};

BatchStore::BatchStore(const fs::path& path)
    : log_(path, [this](Commit commit, Location location, std::string_view body) {
        note(Entry::decode(body), commit, location);
      }) {
  if (ledger_found_ != ledger_commit_) throw Malformed(path.string() + " is damaged: it has lost its ledger");
}

void BatchStore::note(const Entry& entry, Commit commit, Location location) {
  if (entry.erased < erased_ || entry.batches < std::max(entry.erased, erased_ + batches_.size()))
    throw Malformed("a record of the log does not follow the one before");
  head_ = entry.head;
  ledger_commit_ = entry.ledger_commit;
  if (ledger_commit_ == commit) {
    ledger_ = entry.ledger;
    ledger_found_ = commit;
    ledger_segment_ = location.segment;
  }
  for (; erased_ < entry.erased && !batches_.empty(); ++erased_) batches_.pop_front();
  erased_ = entry.erased;
  batches_.resize(entry.batches - erased_);
  if (!entry.batch.empty() && !batches_.empty()) batches_.back() = location;
}

std::vector<protocol::Frame> BatchStore::read(const protocol::KeyRange& range) {
  std::vector<protocol::Frame> values;
  const auto add = [&](std::string_view value) {
    values.push_back(std::make_shared<const std::string>(value));
  };
  if (range.begin == protocol::kLedgerKey) {
    if (ledger_commit_ != 0) add(ledger_);
    return values;
  }
  const auto end = std::min(batch_number(range.end), erased_ + batches_.size() + 1);
  for (auto number = std::max(batch_number(range.begin), erased_ + 1); number < end; ++number) {
    const Location location = batches_[number - erased_ - 1];
    const auto body = location.segment == 0 ? std::nullopt : log_.read(location);
    add(body ? Entry::decode(*body).batch : std::string_view());
  }
  return values;
}

std::size_t BatchStore::lost_batches() const {
  return static_cast<std::size_t>(std::ranges::count(batches_, std::uint64_t{0}, &Location::segment));
}

void BatchStore::write(const protocol::StoreRequest& request) {
  const std::string last_head = head_;
  Entry entry{erased_, erased_ + batches_.size(), ledger_commit_, last_head};
  if (request.erase) {
    entry.erased = std::max(erased_, batch_number(request.erase->end) - 1);
    entry.batches = std::max(entry.batches, entry.erased);
  }
  for (const auto& [key, value] : request.puts) {
    if (key == protocol::kHeadKey) {
      entry.head = *value;
    } else if (key == protocol::kLedgerKey) {
      entry.ledger = *value;
      entry.ledger_commit = log_.last_commit() + 1;
    } else {
      protocol::ensure(entry.batch.empty(),
                       "a lone coordinator's writes never overlap, and so are never joined");
      entry.batch = *value;
      ++entry.batches;
      protocol::ensure(batch_number(key) == entry.batches, "batches are stored in order");
    }
  }
  const Location location = log_.append(entry.encode());
  note(entry, log_.last_commit(), location);
}

void BatchStore::flush(std::uint64_t spare_bytes) {
  log_.flush();
  log_.keep_from(batches_.empty() ? ledger_segment_ : std::min(ledger_segment_, batches_.front().segment),
                 std::min(spare_bytes, kMostSpareBytes));
}

}  // namespace gracetree::cluster::lone
