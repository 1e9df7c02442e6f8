// Says, as a state of the log, that a restore has begun and has not ended.
//
// The mark names the state that is being restored, so that only a restore of the same state goes on from it.
#pragma once

#include <atomic>
#include <iosfwd>
#include <string>

#include "gracetree/cluster.hpp"

namespace gracetree::classifier {

class RestoreMark {
 public:
  enum class Step : std::uint8_t { kBegin, kEnd };

  // Such a record needs FeatureLevel::k0_8. `state` is not 0.
  static std::string encode(Step step, std::uint64_t state);
  static bool takes(std::string_view record) { return record.starts_with(kRecordFormat); }

  // `stored` is 0 while there is no mark.
  explicit RestoreMark(std::atomic<std::uint64_t>& stored) : stored_(stored) {}

  // It may be repeated.
  cluster::Verdict decide(const cluster::Record& record);
  // A snapshot begins with the mark, if there is one.
  static void write(std::ostream& out, std::uint64_t state);
  void restore(std::istream& in);
  std::uint64_t state() const { return stored_; }

 private:
  static constexpr char kRecordFormat = 97;
  static constexpr char kSnapshotFormat = 81;

  std::atomic<std::uint64_t>& stored_;
};

}  // namespace gracetree::classifier
