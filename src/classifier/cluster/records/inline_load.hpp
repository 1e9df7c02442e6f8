// A small load whose file is in its record. A load through the Loader waits for several flushes and round
// trips, and only one goes on at a time. These can follow each other closely, so a restore of many tables
// uses them.
//
// Only a table that has had no change takes one, and it leaves nothing to roll back.
#pragma once

#include "classifier/cluster/records/record.hpp"
#include "gracetree/cluster.hpp"

namespace gracetree::classifier {

class InlineLoad {
 public:
  // The log waits while a member builds the table.
  static constexpr std::uint64_t kMostRules = 16'384;
  static constexpr std::size_t kMostImageBytes = 1 << 20;

  // Such a record needs FeatureLevel::k0_8. The header names the table, and asks for revision 0.
  static std::string encode(const Conditions& header, std::string_view image);
  static bool takes(const cluster::Record& record) {
    return !record.legacy && record.staged == nullptr && record.update.starts_with(kRecordFormat);
  }

  // The record must outlast it.
  explicit InlineLoad(const cluster::Record& record);
  InlineLoad(const InlineLoad&) = delete;
  InlineLoad& operator=(const InlineLoad&) = delete;

  // The rest is for a sound one.
  bool is_sound() const { return switch_.staged != nullptr; }
  const cluster::Record& as_switch() const { return switch_; }
  std::string_view image() const { return image_; }

 private:
  static constexpr char kRecordFormat = 98;

  cluster::StagedFile file_;
  cluster::Record switch_;
  std::string_view image_;
};

}  // namespace gracetree::classifier
