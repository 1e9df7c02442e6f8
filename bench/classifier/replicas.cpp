// What a cluster member pays to apply records, and to take and restore a snapshot.
#include <fmt/format.h>

#include <sstream>

#include "bench.hpp"
#include "classifier/popularity.hpp"
#include "classifier/replica.hpp"

namespace gracetree::classifier::bench {
namespace {

constexpr std::size_t kRecords = 3'000'000;  // a minute at 50,000 a second
constexpr std::size_t kRecordsInBatch = 500;
constexpr std::size_t kRecordsHeld = 5000;  // unfreed, as when frees take 100 ms

template <typename Work>
double seconds_for(Work work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

struct Member {
  Member(const GeneratorSpec& spec, unsigned threads)
      : domain(Domain::anonymous(
            {.heap_bytes = heap_bytes(spec.rules, spec.rule_bytes, Options{}.retired_limit)})),
        replica(make_replica(domain, {.base = spec, .fill_threads = threads})) {}

  std::uint64_t digest() const { return Table::create(domain, 0).summary().digest; }

  Domain domain;
  std::unique_ptr<cluster::Replica> replica;
};

}  // namespace

void time_replicas(const Settings& settings) {
  const GeneratorSpec spec = settings.spec();
  const Popularity popularity(spec.rules, settings.skews.front(), settings.seed);
  Random random(settings.seed);
  std::vector<std::string> updates(kRecords);
  std::vector<cluster::Record> records(kRecords);
  for (std::size_t i = 0; i < kRecords; ++i) {
    updates[i] = encode_reissue(popularity.draw(random()));
    records[i] = {cluster::Position{i + 1}, updates[i]};
  }
  const Member source(spec, settings.threads);
  const double applying = seconds_for([&] {
    for (std::size_t first = 0; first < kRecords; first += kRecordsInBatch) {
      const auto batch = std::span(records).subspan(first, kRecordsInBatch);
      source.replica->begin_batch(batch);
      for (const cluster::Record& record : batch) source.replica->apply(record);
      source.replica->end_batch();
      require_right(source.domain.synchronize() == Status::ok);
      source.replica->release(cluster::Position{std::max(first, kRecordsHeld) - kRecordsHeld});
    }
  });
  std::stringstream snapshot;
  const double taking = seconds_for([&] { source.replica->snapshot(snapshot); });
  std::optional<Member> target;
  const double filling = seconds_for([&] { target.emplace(spec, settings.threads); });
  const double restoring = seconds_for([&] { target->replica->restore(snapshot); });
  require_right(source.digest() == target->digest());
  fmt::print(
      "{} rules in {:.2f} s: {:.2f} us a record; a snapshot of {:.1f} MB takes {:.2f} s, and {:.2f} s to "
      "restore\n",
      spec.rules, filling, applying / kRecords * 1e6, static_cast<double>(snapshot.str().size()) / 1e6,
      taking, restoring);
}

}  // namespace gracetree::classifier::bench
