// What memory allows a lookup on 12 GB, with no classifier: the two reads alone and together, under each kind
// of prefetch, and with other work beside or between the prefetches. See journal/classifier-lookups.md.
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <numeric>
#include <thread>
#include <vector>

#include "classifier/generate/popularity.hpp"

namespace {

using gracetree::classifier::Popularity;
using gracetree::classifier::Random;
using Indexes = std::span<const std::uint32_t>;

constexpr std::size_t kRules = 42'857'130;
constexpr std::size_t kRuleWords = 32;
constexpr std::size_t kWidestStride = 3;  // the index has 24 bytes for each rule
constexpr std::size_t kLargestBurst = 1024;

std::uint64_t* map_words(std::size_t words) {
  void* memory = mmap(nullptr, words * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) std::abort();
  madvise(memory, words * 8, MADV_HUGEPAGE);
  return static_cast<std::uint64_t*>(memory);
}

std::uint64_t* const rules = map_words(kRules * kRuleWords);
std::uint64_t* const pointers = map_words(kRules * kWidestStride);  // all zero, but read before the rule
const unsigned threads = std::thread::hardware_concurrency();

template <typename Work>
void on_every_core(Work work) {
  std::vector<std::jthread> all;
  for (unsigned thread = 0; thread < threads; ++thread) all.emplace_back(work, thread);
}

template <int kInstructions>
void work() {
  asm volatile(".rept %c0\nnop\n.endr" : : "i"(kInstructions));
}

struct Shape {
  std::size_t stride = 1;  // of the pointers, in words; 0 to compute the rule's address instead
  bool rule = true;
  int hint = 3;
  int beside = 0;         // instructions for each lookup, in a loop of their own
  int between = 0;        // the same, after each prefetch of a rule
  std::size_t ahead = 0;  // if not 0, one loop prefetches pointers this far ahead of rules
};

template <Shape kShape>
std::uint64_t read(Indexes indexes) {
  const std::uint64_t* found[kLargestBurst];
  const auto pointer = [&](std::size_t i) { return &pointers[indexes[i] * kShape.stride]; };
  const std::size_t size = indexes.size();
  const std::size_t ahead = kShape.stride == 0 ? 0 : kShape.ahead != 0 ? std::min(kShape.ahead, size) : size;
#pragma GCC unroll 8
  for (std::size_t i = 0; i < ahead; ++i) __builtin_prefetch(pointer(i), 0, kShape.hint);
#pragma GCC unroll 4
  for (std::size_t i = 0; i < size; ++i) {
    if (kShape.ahead != 0) __builtin_prefetch(pointer(std::min(i + ahead, size - 1)), 0, kShape.hint);
    found[i] =
        !kShape.rule ? pointer(i) : &rules[(indexes[i] + (kShape.stride ? *pointer(i) : 0)) * kRuleWords];
    if (kShape.rule) __builtin_prefetch(found[i], 0, kShape.hint);
    work<kShape.between>();
  }
  std::uint64_t sum = 0;
#pragma GCC unroll 4
  for (std::size_t i = 0; i < size; ++i) {
    sum += *found[i];
    work<kShape.beside>();
  }
  return sum;
}

void measure(const char* name, std::uint64_t (*reader)(Indexes)) {
  static const Popularity popularity(kRules, 0.99, 1);
  std::printf("%-14s", name);
  for (const std::size_t burst : {32, 256, 1024}) {
    constexpr std::chrono::milliseconds kLength(150);
    std::atomic<std::uint64_t> total = 0;
    on_every_core([&](unsigned) {
      const auto end = std::chrono::steady_clock::now() + kLength;
      Random random(end.time_since_epoch().count());
      std::vector<std::uint32_t> indexes(burst);
      std::uint64_t done = 0;
      for (; done % 8192 != 0 || std::chrono::steady_clock::now() < end; done += burst) {
        popularity.draw(random, indexes);
        if (reader(indexes) != 0) std::abort();
      }
      total += done;
    });
    std::printf(" %5.1f", 1e6 * kLength.count() * threads / static_cast<double>(total));
  }
  std::printf("\n");
}

}  // namespace

int main() {
  on_every_core([](unsigned thread) {
    const std::size_t first = kRules * thread / threads;
    const std::size_t count = kRules * (thread + 1) / threads - first;
    std::fill_n(rules + first * kRuleWords, count * kRuleWords, 0);
    std::fill_n(pointers + first * kWidestStride, count * kWidestStride, 0);
  });
  std::printf("ns a lookup on each core, at bursts of 32, 256 and 1,024\n");
  measure("draws", [](Indexes) -> std::uint64_t { return 0; });
  measure("pointer", read<Shape{.rule = false}>);
  measure("bucket", read<Shape{.stride = kWidestStride, .rule = false}>);
  measure("rule", read<Shape{.stride = 0}>);
  measure("pointer, rule", read<Shape{}>);
  measure("bucket, rule", read<Shape{.stride = kWidestStride}>);
  measure("  to L2", read<Shape{.stride = kWidestStride, .hint = 2}>);
  measure("  non-temporal", read<Shape{.stride = kWidestStride, .hint = 0}>);
  measure("  rolling", read<Shape{.stride = kWidestStride, .ahead = 32}>);
  measure("  16 beside", read<Shape{.stride = kWidestStride, .beside = 16}>);
  measure("  16 between", read<Shape{.stride = kWidestStride, .between = 16}>);
  measure("  64 beside", read<Shape{.stride = kWidestStride, .beside = 64}>);
  measure("  64 between", read<Shape{.stride = kWidestStride, .between = 64}>);
}
