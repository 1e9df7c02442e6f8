#include "classifier/cluster/records/image.hpp"

#include <fmt/format.h>

#include <istream>
#include <ostream>
#include <utility>

#include "classifier/hash.hpp"
#include "classifier/in_order.hpp"

namespace gracetree::classifier {
namespace {

constexpr unsigned kOldestFormat = 2;
constexpr unsigned kFormatWithSizes = 3;
constexpr unsigned kFormat = 4;  // a byte says whether it has sizes
constexpr std::uint64_t kMeanBlockRules = 1024;
constexpr std::uint64_t kLongBlockRules = 16 * kMeanBlockRules;
constexpr std::uint64_t kPieceRules = 32 * 1024;
constexpr std::uint64_t kPieceBytes = 2 << 20;  // Long lists and comments end a piece sooner.
constexpr std::uint64_t kMostRuleBytes = 128 + 6 * kMaxRangesInRule + kMaxCommentBytes;

// A rule's first byte says which fields follow its match. The step and the size default to the last rule's.
constexpr unsigned kHasStep = 1;
constexpr unsigned kHasAction = 2;
constexpr unsigned kHasVersion = 4;
constexpr unsigned kFirstVersion = 8;
constexpr unsigned kHasBytes = 16;
constexpr unsigned kHasNotes = 32;

// What the rules of a block are written against.
struct Context {
  std::uint32_t number = 0;
  std::uint32_t step = 1;
  std::uint32_t bytes = kMinRuleBytes;
};

void encode_rule(Encoder& out, const ImageRule& rule, Context& last) {
  const RuleLine& line = rule.line;
  const std::uint32_t step = line.key.number - last.number;
  out.byte((step != last.step ? kHasStep : 0) | (line.action ? kHasAction : 0) |
           (line.version > 1 ? kHasVersion : 0) | (line.version == 1 ? kFirstVersion : 0) |
           (rule.bytes != last.bytes ? kHasBytes : 0) | (line.details.has_notes() ? kHasNotes : 0));
  out.match(line.key.match, line.details.get());
  if (step != last.step) out.number(step);
  if (line.action) out.number(*line.action);
  if (line.version > 1) out.number(line.version);
  if (rule.bytes != last.bytes) out.number(rule.bytes);
  if (line.details.has_notes()) out.notes(*line.details);
  last = {line.key.number, step, rule.bytes};
}

// `rule` must be as new.
void decode_rule(Decoder& in, Context& last, ImageRule& rule) {
  const unsigned has = in.byte();
  require_format(has < 2 * kHasNotes, "a rule has an unknown field");
  RuleLine& line = rule.line;
  in.match(line.key.match, line.details);
  if ((has & kHasStep) != 0) last.step = in.number();
  if ((has & kHasAction) != 0) line.action = in.number();
  line.version = (has & kHasVersion) != 0 ? in.number() : (has & kFirstVersion) != 0 ? 1 : 0;
  if ((has & kHasBytes) != 0) last.bytes = in.number();
  if ((has & kHasNotes) != 0) in.notes(line.key.match, line.details);
  require_format(last.step <= kMaxRuleNumber - last.number &&
                     last.bytes >= block_bytes(kMinRuleBytes, line.details.get()) &&
                     last.bytes <= kMaxRuleBytes,
                 "a rule's number or size is out of range");
  line.key.number = last.number += last.step;
  rule.bytes = last.bytes;
}

// Rules with one number share a block, so the order of blocks can be checked from their headers.
bool starts_block(const RuleKey& key, std::uint32_t number_before, std::uint64_t rules_in_block) {
  const Match& match = key.match;
  const std::uint64_t ports = std::uint64_t{match.source_ports.low} << 16 | match.destination_ports.low;
  const std::uint64_t hash = mix(mix(std::uint64_t{match.source} << 32 | match.destination) + ports);
  return key.number != number_before && (hash % kMeanBlockRules == 0 || rules_in_block >= kLongBlockRules);
}

// Encodes a run of rules, of which the first starts a block.
class BlockWriter {
 public:
  BlockWriter(std::uint32_t number_before, std::function<void(std::string_view)> write)
      : write_(std::move(write)), number_before_(number_before), last_{number_before} {}

  void add(const ImageRule& rule) {
    if (starts_block(rule.line.key, last_.number, count_)) end_block();
    Encoder out(block_);
    encode_rule(out, rule, last_);
    ++count_;
  }

  void end_block() {
    if (count_ == 0) return;
    std::string header;
    Encoder out(header);
    out.number(std::exchange(count_, 0));
    out.number(last_.number - std::exchange(number_before_, last_.number));
    out.number(block_.size());
    write_(header);
    write_(block_);
    block_.clear();
    last_ = {last_.number};
  }

 private:
  const std::function<void(std::string_view)> write_;
  std::uint32_t number_before_;
  Context last_;
  std::uint64_t count_ = 0;
  std::string block_;
};

void write_bytes(std::ostream& out, std::string_view bytes) {
  if (!out.write(bytes.data(), static_cast<std::streamsize>(bytes.size())))
    throw Error("cannot write the rules");
}

void write_header(std::ostream& out, const ImageHeader& header) {
  const auto& [totals, last_switch, sizes] = header;
  std::string bytes;
  Encoder encoder(bytes);
  encoder.byte(kFormat);
  encoder.number(totals.revision);
  encoder.number(last_switch);
  encoder.number(totals.rules);
  encoder.number(totals.bytes);
  encoder.byte(sizes ? 1 : 0);
  if (sizes) {
    encoder.number(sizes->undeclared_allowance());
    encoder.number(sizes->sizes().size());
    for (const BlockSizes::Size& size : sizes->sizes()) {
      for (const std::uint32_t field : {size.bytes, size.rules, size.peak}) encoder.number(field);
    }
  }
  write_bytes(out, bytes);
}

}  // namespace

void write_image(std::ostream& out, const ImageHeader& header, const RuleSource& rules) {
  write_header(out, header);
  BlockWriter blocks(0, [&](std::string_view bytes) { write_bytes(out, bytes); });
  std::uint64_t count = 0;
  rules([&](const ImageRule& rule) {
    blocks.add(rule);
    ++count;
  });
  if (count != header.totals.rules) throw Error("the table has other rules than its totals say");
  blocks.end_block();
}

void write_image(std::ostream& out, const Totals& totals,
                 const std::function<ImageRule(std::uint64_t)>& rule_at, unsigned threads,
                 std::uint64_t last_switch, const std::optional<BlockSizes>& sizes) {
  // The first rule from `index` on that starts a block.
  const auto block_from = [&](std::uint64_t index) {
    if (index >= totals.rules) return totals.rules;
    std::uint32_t number = rule_at(index - 1).line.key.number;
    for (const std::uint64_t first = index; index < totals.rules; ++index) {
      const RuleKey key = rule_at(index).line.key;
      if (starts_block(key, std::exchange(number, key.number), index - first)) break;
    }
    return index;
  };
  write_header(out, {totals, last_switch, sizes});
  InOrder<std::string> encoders(threads, [&](const std::string& piece) { write_bytes(out, piece); });
  for (std::uint64_t first = 0; first < totals.rules;) {
    const std::uint64_t end = block_from(first + kPieceRules);
    encoders.add([&rule_at, first, end] {
      std::string piece;
      BlockWriter blocks(first == 0 ? 0 : rule_at(first - 1).line.key.number,
                         [&](std::string_view bytes) { piece += bytes; });
      for (std::uint64_t index = first; index < end; ++index) blocks.add(rule_at(index));
      blocks.end_block();
      return piece;
    });
    first = end;
  }
  encoders.finish();
}

void ImageNotes::take(std::vector<ImageRule>& rules) {
  for (auto& [line, bytes] : rules) {
    if (line.details.has_notes()) line.details = as_loaded(line.key.match, std::move(line.details), time);
  }
  const std::lock_guard lock(mutex);
  std::erase_if(rules, [this](const ImageRule& rule) {
    const PackedDetails* const details = rule.line.details.get();
    if (has_expired(details, time)) {
      expired_bytes += Domain::rounded_bytes(rule.bytes);
      return true;
    }
    counts.add(details);
    address_terms.add(details);
    if (deadlines && expires(details)) deadlines->push_back({details->deadline(), rule.line.key, rule.bytes});
    if (has_counter(details) && counted.size() < kMaxCounters) counted.push_back(rule.line.key);
    return false;
  });
}

std::vector<ImageRule> ImagePiece::decode() const {
  bool has_notes = false;
  std::vector<ImageRule> rules;
  rules.reserve(kPieceRules + kLongBlockRules);
  for (const Block& block : blocks) {
    Decoder in(block.bytes);
    in.speak(vocabulary);
    Context last{block.number_before};
    for (std::uint32_t i = 0; i < block.rules; ++i) {
      ImageRule& rule = rules.emplace_back();
      decode_rule(in, last, rule);
      require_format(last.step != 0 || (i != 0 && rules.end()[-2].line.key < rule.line.key),
                     "the rules are out of order");
      has_notes = has_notes || rule.line.details.has_notes() || has_address_terms(rule.line.details.get());
    }
    require_format(in.done() && last.number == block.last_number, "a block is not what its header says");
  }
  if (has_notes && notes) notes->take(rules);
  return rules;
}

ImageReader::ImageReader(std::istream& in, LogTime time, Ending ending) : in_(in), ending_(ending) {
  notes_->time = time;
  const auto format = static_cast<std::uint8_t>(read(1).front());
  if (format < kOldestFormat || format > kFormat) {
    throw FormatError(
        fmt::format("the rules are stored in format {}, and this release reads up to {}", format, kFormat));
  }
  totals_.revision = number(UINT64_MAX);
  last_switch_ = number(totals_.revision);
  totals_.rules = number(Table::kMaxCapacity);
  totals_.bytes = number(totals_.rules * kMaxRuleBytes);
  if (format == kFormat) vocabulary_ = Vocabulary::kDetails;
  if (format == kFormat ? number(1) != 0 : format == kFormatWithSizes) sizes_ = read_sizes();
}

BlockSizes ImageReader::read_sizes() {
  const std::uint64_t undeclared_allowance = number(UINT64_MAX);
  std::vector<BlockSizes::Size> sizes(number(BlockSizes::kMost));
  std::uint32_t least = kMinRuleBytes;
  for (BlockSizes::Size& size : sizes) {
    size.bytes = static_cast<std::uint32_t>(number(kMaxRuleBytes));
    size.rules = static_cast<std::uint32_t>(number(totals_.rules));
    size.peak = static_cast<std::uint32_t>(number(Table::kMaxCapacity));
    require_format(
        size.bytes >= least && size.bytes == Domain::rounded_bytes(size.bytes) && size.rules <= size.peak,
        "the sizes of the blocks make no sense");
    least = size.bytes + 1;
  }
  return {sizes, undeclared_allowance};
}

ImagePiece ImageReader::next() {
  ImagePiece piece{.blocks = {}, .vocabulary = vocabulary_, .notes = notes_};
  const std::uint64_t end = std::min(rules_read_ + kPieceRules, totals_.rules);
  for (std::uint64_t bytes = 0; rules_read_ < end && bytes < kPieceBytes;) {
    ImagePiece::Block block{static_cast<std::uint32_t>(number(totals_.rules - rules_read_)), last_number_};
    require_format(block.rules != 0, "a block is empty");
    block.last_number = last_number_ += static_cast<std::uint32_t>(number(kMaxRuleNumber - last_number_));
    block.bytes = read(number(block.rules * kMostRuleBytes));
    rules_read_ += block.rules;
    bytes += block.bytes.size();
    piece.blocks.push_back(std::move(block));
  }
  if (piece.blocks.empty() && ending_ == Ending::kWithStream) {
    require_format(in_.peek() == std::istream::traits_type::eof(), "bytes follow the last rule");
    if (in_.bad()) throw Error("cannot read the rules");
  }
  return piece;
}

// In steps, so that a false length takes no more memory than there are bytes.
std::string ImageReader::read(std::size_t bytes) {
  constexpr std::size_t kStep = 1 << 20;
  std::string data;
  while (data.size() < bytes) {
    const std::size_t step = std::min(bytes - data.size(), kStep);
    data.resize(data.size() + step);
    in_.read(data.data() + data.size() - step, static_cast<std::streamsize>(step));
    if (in_.bad()) throw Error("cannot read the rules");
    require_format(in_.good(), "the rules end early");
  }
  return data;
}

std::uint64_t ImageReader::number(std::uint64_t limit) {
  constexpr std::size_t kLongestNumber = 10;
  std::string bytes = read(1);
  while ((bytes.back() & 0x80) != 0 && bytes.size() < kLongestNumber) bytes += read(1);
  const auto value = Decoder(bytes).number<std::uint64_t>();
  require_format(value <= limit, "a count is out of range");
  return value;
}

}  // namespace gracetree::classifier
