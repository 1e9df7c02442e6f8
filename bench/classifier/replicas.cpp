// What a cluster member pays to load a table, to apply records, and to take and restore a snapshot.
#include <fmt/format.h>

#include <sstream>

#include "bench.hpp"
#include "classifier/cluster/records/image.hpp"
#include "classifier/cluster/records/record.hpp"
#include "classifier/generate/popularity.hpp"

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
  Member(const GeneratorSpec& spec, unsigned threads, bool compact = false)
      : domain(Domain::anonymous(
            {.heap_bytes = 2 * heap_bytes(spec.rules, spec.rule_bytes, Options{}.retired_limit)})),
        replica(make_replica(domain, {.threads = threads, .compact = compact})) {}

  double load(std::stringstream& file) {
    const std::string header = encode_change({.room = std::uint64_t{1} << 40});
    const cluster::StagedFile staged{cluster::LoadId{++position}, 0, header};
    file.clear();
    file.seekg(0);
    return seconds_for([&] {
      replica->stage(staged, file, {});
      require_right(replica->decide({cluster::Position{position}, header, false, &staged}).took_effect());
    });
  }

  // Gives the seconds that the replica's calls took.
  double apply(std::span<const std::string> updates) {
    double seconds = 0;
    std::vector<cluster::Record> batch;
    for (; !updates.empty(); updates = updates.subspan(kRecordsInBatch)) {
      batch.clear();
      for (const std::string& update : updates.first(kRecordsInBatch))
        batch.push_back({cluster::Position{++position}, update});
      seconds += seconds_for([&] {
        replica->release(cluster::Position{std::max(position, kRecordsHeld) - kRecordsHeld});
        replica->begin_batch(batch);
        for (const cluster::Record& record : batch) require_right(replica->decide(record).took_effect());
        replica->end_batch();
      });
      require_right(domain.synchronize() == Status::ok);
    }
    return seconds;
  }

  std::uint64_t digest() const { return Table::create(domain).summary().digest; }

  Domain domain;
  std::unique_ptr<cluster::Replica> replica;
  std::uint64_t position = 0;
};

// As `gracetree rules generate` and `rules load` make it: with no actions or versions.
std::stringstream rule_file(const Generator& generator, unsigned threads) {
  Totals totals{.rules = generator.size()};
  for (std::uint32_t index = 0; index < generator.size(); ++index)
    totals.bytes += Domain::rounded_bytes(generator.bytes(index));
  const auto rule_at = [&](std::uint32_t index) {
    return ImageRule{{generator.key(index)}, generator.bytes(index)};
  };
  std::stringstream file;
  write_image(file, totals, rule_at, threads);
  return file;
}

void time_records(Member& member, const Generator& generator, const Settings& settings) {
  Random random(settings.seed);
  for (const double skew : settings.skews) {
    const Popularity popularity(generator.size(), skew, settings.seed);
    for (const bool half_rematch : {false, true}) {
      std::vector<std::string> updates(kRecords);
      std::size_t bytes = 0;
      for (std::string& update : updates) {
        const std::uint32_t index = popularity.draw(random());
        RuleEdit edit{.number = Generator::number(index), .action = random()};
        if (half_rematch && random() % 2 == 0) edit.match = generator.rematch(index, random()).key.match;
        update = encode_change({}, {&edit, 1});
        bytes += update.size();
      }
      fmt::print("skew {}, {} the matches change: {:.1f} bytes and {:.3f} us a record\n", skew,
                 half_rematch ? "half" : "none of", static_cast<double>(bytes) / kRecords,
                 member.apply(updates) / kRecords * 1e6);
    }
    std::vector<RuleEdit> edits(kMaxEditsInRecord);
    for (RuleEdit& edit : edits)
      edit = {.number = Generator::number(popularity.draw(random())), .action = random()};
    const std::string update = encode_change({}, edits);
    const double seconds = seconds_for([&] {
      require_right(member.replica->decide({cluster::Position{++member.position}, update}).took_effect());
    });
    fmt::print("skew {}, one change of {} replacements: {:.0f} ms\n", skew, edits.size(), seconds * 1e3);
  }
}

}  // namespace

void time_replicas(const Settings& settings) {
  const GeneratorSpec spec = settings.spec();
  const Generator generator(spec);
  std::stringstream snapshot;
  std::uint64_t digest = 0;
  {
    std::stringstream file = rule_file(generator, settings.threads);
    Member source(spec, settings.threads);
    const double loading = source.load(file);
    fmt::print("{} rules: {:.2f} s to load, {:.2f} s to load again\n", spec.rules, loading,
               source.load(file));
    source.replica->release(cluster::Position{source.position});
    require_right(source.domain.barrier() == Status::ok);
    time_records(source, generator, settings);
    const double taking = seconds_for([&] { source.replica->snapshot(snapshot); });
    fmt::print("a snapshot of {:.1f} MB takes {:.2f} s", static_cast<double>(snapshot.tellp()) / 1e6, taking);
    digest = source.digest();
  }
  const Member target(spec, settings.threads);
  fmt::print(", and {:.2f} s to restore\n", seconds_for([&] { target.replica->restore(snapshot); }));
  require_right(target.digest() == digest);

  std::stringstream file = rule_file(generator, settings.threads);
  Member coordinator(spec, settings.threads, true);
  fmt::print("on a coordinator: {:.2f} s to load\n", coordinator.load(file));
  time_records(coordinator, generator, settings);
}

}  // namespace gracetree::classifier::bench
