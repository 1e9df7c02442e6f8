#include "harness/runner/job.hpp"

#include <algorithm>
#include <future>

#include "classifier/text/input.hpp"
#include "harness/runner/machine_limits.hpp"

namespace gracetree::workload {
namespace {

constexpr std::string_view kRegion = "workload.job";

// The start of the region. For a table from a file, the samples and then the matches follow.
struct alignas(Sample) Description {
  classifier::GeneratorSpec spec;
  std::uint64_t samples = 0;
};

template <class Read>
auto naming_key(const char* key, Read read) {
  try {
    return read();
  } catch (const std::exception& error) {
    throw BadWorkload(std::string(key) + ": " + error.what());
  }
}

std::vector<Sample> answer_by_scan(std::span<const classifier::Match> matches,
                                   std::span<const classifier::Packet> packets) {
  std::vector<Sample> samples(packets.size());
  const std::size_t parts = allowed_cores().size();
  std::vector<std::future<void>> scans;
  for (std::size_t part = 0; part < parts; ++part) {
    scans.push_back(std::async(std::launch::async, [&, part] {
      const std::size_t end = share_begin(packets.size(), parts, part + 1);
      for (std::size_t i = share_begin(packets.size(), parts, part); i < end; ++i) {
        samples[i] = {packets[i], classifier::first_match(matches, packets[i])};
      }
    }));
  }
  for (auto& scan : scans) scan.get();
  return samples;
}

classifier::Table open_table(const Domain& domain) {
  auto table = classifier::Table::open(domain);
  if (!table || domain.find_region(kRegion).empty()) throw Error("the domain holds no workload's table");
  return *table;
}

}  // namespace

TableSource::TableSource(const Workload& workload) : retired_limit_(workload.table.retired_limit) {
  const TableSpec& table = workload.table;
  const classifier::RuleBytes bytes{std::max(table.min_rule_bytes, classifier::kMinRuleBytes),
                                    std::max(table.max_rule_bytes, classifier::kMinRuleBytes)};
  if (table.generated()) {
    spec_ = naming_key("table.size", [&] {
      return classifier::spec_for_size(table.size, bytes, workload.seed, table.style);
    });
    return;
  }
  matches_ = naming_key("table.rules", [&] { return classifier::read_rules(table.rules); });
  if (matches_.empty()) throw BadWorkload("table.rules: " + table.rules.string() + " holds no rule");
  const auto packets = naming_key("table.packets", [&] { return classifier::read_packets(table.packets); });
  if (packets.empty())
    throw BadWorkload("table.packets: " + table.packets.string() + " holds no IPv4 packet");
  samples_ = answer_by_scan(matches_, packets);
  spec_ = {.rules = static_cast<std::uint32_t>(matches_.size()), .rule_bytes = bytes};
}

std::uint64_t TableSource::description_bytes() const {
  return sizeof(Description) + std::span(samples_).size_bytes() + std::span(matches_).size_bytes();
}

std::uint64_t TableSource::table_bytes() const {
  return classifier::table_bytes(spec_.rules, spec_.rule_bytes);
}

std::uint64_t TableSource::heap_bytes() const {
  constexpr std::uint64_t kRegionSlack = 4 << 20;
  return classifier::heap_bytes(spec_.rules, spec_.rule_bytes, retired_limit_) + description_bytes() +
         kRegionSlack;
}

classifier::Table TableSource::fill(const Domain& domain, const classifier::FillOptions& options) const {
  if (matches_.empty()) return classifier::fill(domain, classifier::Generator(spec_), options);
  return classifier::fill(domain, matches_, spec_.rule_bytes, options);
}

void TableSource::describe_in(const Domain& domain) const {
  auto* description =
      new (domain.region(kRegion, description_bytes()).data()) Description{spec_, samples_.size()};
  Sample* samples_end = std::ranges::copy(samples_, reinterpret_cast<Sample*>(description + 1)).out;
  std::ranges::copy(matches_, reinterpret_cast<classifier::Match*>(samples_end));
}

classifier::Edit draw_generated(const classifier::Generator& generator, std::uint32_t index,
                                double match_fraction, bool matches_vary, classifier::Random& random) {
  if (std::ldexp(static_cast<double>(random()), -64) < match_fraction)
    return generator.rematch(index, random());
  classifier::Edit edit = generator.replacement(index, random());
  if (matches_vary) edit.target = classifier::Target::kNumber;
  return edit;
}

Job::Job(const Domain& domain, const Plan& plan)
    : table_(open_table(domain)),
      loads_(std::span(plan.loads).first(plan.phases)),
      rematches_(
          std::ranges::any_of(loads_, [](const Load& load) { return load.replace_match_fraction > 0; })) {
  const auto* description = reinterpret_cast<const Description*>(domain.find_region(kRegion).data());
  rule_bytes_ = description->spec.rule_bytes;
  samples_ = {reinterpret_cast<const Sample*>(description + 1), description->samples};
  if (samples_.empty()) {
    generator_.emplace(description->spec);
  } else {
    matches_ = {reinterpret_cast<const classifier::Match*>(samples_.data() + samples_.size()),
                description->spec.rules};
  }
  const auto items = generator_ ? generator_->size() : static_cast<std::uint32_t>(samples_.size());
  for (const Load& load : loads_) {
    reads_.emplace_back(items, load.read_skew, plan.seed);
    replacements_.emplace_back(items, load.replace_skew, plan.seed);
  }
}

void Job::draw_packets(std::uint32_t phase, classifier::Random& random, std::span<classifier::Packet> packets,
                       std::uint32_t* answers) const noexcept {
  const std::span<std::uint32_t> drawn(answers, packets.size());
  reads_[phase].draw(random, drawn);
  if (generator_) {
    generator_->packets(drawn, packets);
    for (std::uint32_t& index : drawn) index = classifier::Generator::number(index);
    return;
  }
  for (std::size_t i = 0; i < drawn.size(); ++i) {
    const Sample& sample = samples_[drawn[i]];
    packets[i] = sample.packet;
    answers[i] = sample.answer;
  }
}

classifier::Edit Job::draw_replacement(std::uint32_t phase, classifier::Random& random) const {
  const std::uint32_t item = replacements_[phase].draw(random());
  if (generator_)
    return draw_generated(*generator_, item, loads_[phase].replace_match_fraction, rematches_, random);
  // The rule that the packet of this rank matches, so that hot rules are the ones replaced.
  const std::uint32_t answer = samples_[item].answer;
  const auto number = answer != 0 ? answer : static_cast<std::uint32_t>(item % matches_.size()) + 1;
  return {.operation = classifier::Operation::kReissue,
          .key = {number, matches_[number - 1]},
          .bytes = rule_bytes_.at(random())};
}

}  // namespace gracetree::workload
