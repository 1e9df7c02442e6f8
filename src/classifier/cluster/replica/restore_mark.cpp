#include "classifier/cluster/replica/restore_mark.hpp"

#include <istream>
#include <ostream>

#include "classifier/cluster/records/record.hpp"

namespace gracetree::classifier {

std::string RestoreMark::encode(Step step, std::uint64_t state) {
  std::string record{kRecordFormat, static_cast<char>(step)};
  Encoder(record).number(state);
  return record;
}

cluster::Verdict RestoreMark::decide(const cluster::Record& record) try {
  Decoder in(record.update.substr(1));
  const auto step = static_cast<Step>(in.byte());
  const auto state = in.number<std::uint64_t>();
  require_format(
      step <= Step::kEnd && state != 0 && in.done() && record.feature_level >= cluster::FeatureLevel::k0_8,
      "the step of a restore is not valid");
  if (stored_ != 0 && stored_ != state) return rejected(Rejection::kOvertaken, 0);
  stored_ = step == Step::kBegin ? state : 0;
  return {};
} catch (const FormatError&) {
  return rejected(Rejection::kMalformed, 0);
}

void RestoreMark::write(std::ostream& out, std::uint64_t state) {
  if (state == 0) return;
  std::string bytes(1, kSnapshotFormat);
  Encoder(bytes).number(state);
  out << bytes;
}

void RestoreMark::restore(std::istream& in) {
  std::optional<std::uint64_t> state = 0;
  if (in.peek() == kSnapshotFormat) {
    in.ignore();
    state = protocol::read_leb128([&] { return static_cast<std::uint8_t>(in.get()); });
  }
  require_format(state.has_value(), "the mark of a restore is not valid");
  stored_ = *state;
}

}  // namespace gracetree::classifier
