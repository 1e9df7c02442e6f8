// Closed-loop writers, with the rest of the threads reading. Every old version is retired and freed.
#include <fmt/format.h>

#include "bench.hpp"
#include "classifier/generate/popularity.hpp"
#include "classifier/write/writer.hpp"

namespace gracetree::classifier::bench {
namespace {

enum class Job : std::uint8_t { kReplaceSingly, kReplaceInClumps, kInsertAndErase };

constexpr unsigned kClump = 32;

class Writers {
 public:
  explicit Writers(const Settings& settings)
      : settings_(settings), subject_(settings), fresh_({~settings.seed, subject_.generator.size()}) {}

  void run(std::string_view label, Job job) {
    for (const double skew : settings_.skews) {
      const Popularity popularity(subject_.generator.size(), skew, settings_.seed);
      for (const unsigned writers : settings_.writers) {
        const unsigned threads = std::max(settings_.threads, writers);
        std::vector<double> rates;
        for (unsigned round = 0; round < settings_.rounds; ++round, ++run_) {
          rates.push_back(
              total_rate(subject_.domain, threads, settings_.seconds,
                         [&](Processor& processor, unsigned thread, const std::atomic<bool>& stop) {
                           const Random random(run_ << 16 | thread);
                           if (thread < writers)
                             return write(processor, popularity, job, random, thread, stop);
                           read(processor, popularity, random, stop);
                           return std::uint64_t{0};
                         }));
        }
        fmt::print("{}, skew {:.2f}, {} writers, {} readers: {:.2f} ({:.2f}) M/s\n", label, skew, writers,
                   threads - writers, median(rates) / 1e6, worst(rates) / 1e6);
      }
    }
  }

 private:
  std::uint64_t write(Processor& processor, const Popularity& popularity, Job job, Random random,
                      unsigned thread, const std::atomic<bool>& stop) const {
    Writer writer(subject_.table, processor);
    std::array<Edit, kClump> edits;
    std::uint64_t done = 0;
    for (; !stop.load(std::memory_order_relaxed); done += kClump) {
      for (unsigned i = 0; i < kClump; ++i) {
        if (job != Job::kInsertAndErase) {
          edits[i] = subject_.generator.replacement(popularity.draw(random()), random());
        } else if (i < kClump / 2) {
          edits[i] = {Operation::kInsert,
                      {kMaxRuleNumber - thread * kClump - i, fresh_.key(random() % fresh_.size()).match},
                      0,
                      settings_.rule_bytes};
        } else {
          edits[i] = {Operation::kErase, edits[i - kClump / 2].key};
        }
      }
      if (job != Job::kReplaceSingly) writer.prefetch(edits);
      for (const Edit& edit : edits) {
        if (const Result result = writer.apply(edit); !result) throw Error(std::string(describe(result)));
      }
      processor.quiescent();
      processor.collect();
    }
    return done;
  }

  void read(Processor& processor, const Popularity& popularity, Random random,
            const std::atomic<bool>& stop) const {
    std::array<std::uint32_t, kClump> indexes;
    std::array<Packet, kClump> packets;
    std::array<const Rule*, kClump> answers;
    while (!stop.load(std::memory_order_relaxed)) {
      popularity.draw(random, indexes);
      subject_.generator.packets(indexes, packets);
      subject_.table.lookup(packets, answers);
      for (unsigned i = 0; i < kClump; ++i)
        require_right(is_sealed_answer(answers[i], Generator::number(indexes[i])));
      processor.quiescent();
    }
  }

  const Settings& settings_;
  GeneratedTable subject_;
  Generator fresh_;  // rules that the table does not hold
  std::uint64_t run_ = 0;
};

}  // namespace

void time_writers(const Settings& settings) {
  Writers writers(settings);
  writers.run("replace singly", Job::kReplaceSingly);
  writers.run("replace in clumps", Job::kReplaceInClumps);
  writers.run("insert and erase", Job::kInsertAndErase);
}

}  // namespace gracetree::classifier::bench
