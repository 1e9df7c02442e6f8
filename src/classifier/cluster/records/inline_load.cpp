#include "classifier/cluster/records/inline_load.hpp"

#include "classifier/cluster/records/wire.hpp"

namespace gracetree::classifier {

std::string InlineLoad::encode(const Conditions& header, std::string_view image) {
  std::string record(1, kRecordFormat);
  Encoder out(record);
  out.text(encode_change(header));
  out.text(image);
  return record;
}

InlineLoad::InlineLoad(const cluster::Record& record) : switch_(record) {
  try {
    Decoder in(record.update.substr(1));
    switch_.update = in.text();
    image_ = in.text();
    if (!in.done() || image_.size() > kMostImageBytes) return;
  } catch (const FormatError&) {
    return;
  }
  std::vector<RuleEdit> edits;
  const std::optional<Conditions> header = decode_change(switch_.update, edits);
  if (!header || header->changes_tables() || header->revision != 0 ||
      record.feature_level < cluster::FeatureLevel::k0_8)
    return;
  file_ = {.load = cluster::LoadId{static_cast<std::uint64_t>(record.position)},
           .bytes = image_.size(),
           .header = switch_.update,
           .is_next = [] { return true; },
           .part = header->table,
           .time = record.time,
           .feature_level = record.feature_level};
  switch_.staged = &file_;
}

}  // namespace gracetree::classifier
