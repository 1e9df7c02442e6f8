#include "classifier/codec.hpp"

#include <fmt/format.h>

#include <limits>

namespace gracetree::classifier {
namespace {

constexpr std::uint8_t kRecordFormat = 1;
constexpr std::uint8_t kReissueFormat = 2;
constexpr std::uint8_t kImageFormat = 1;
constexpr std::uint8_t kReissueGenerated = 16;  // the other opcodes are the values of Operation

// Every field is an unsigned LEB128 number.
class Encoder {
 public:
  template <typename... Numbers>
  void operator()(Numbers... numbers) {
    (put(numbers), ...);
  }
  std::string take() { return std::move(bytes_); }

 private:
  void put(std::uint64_t number) {
    for (; number >= 0x80; number >>= 7) bytes_ += static_cast<char>(number | 0x80);
    bytes_ += static_cast<char>(number);
  }

  std::string bytes_;
};

class Decoder {
 public:
  explicit Decoder(std::string_view bytes) : rest_(bytes) {}

  template <typename... Numbers>
  void operator()(Numbers&... numbers) {
    ((numbers = next<Numbers>()), ...);
  }

  template <typename Number>
  Number next() {
    Wide number = 0;
    for (unsigned shift = 0; shift < 64 && !rest_.empty(); shift += 7) {
      const auto byte = static_cast<std::uint8_t>(rest_.front());
      rest_.remove_prefix(1);
      number |= Wide{byte & 0x7FU} << shift;
      if (number > std::numeric_limits<Number>::max()) break;
      if (byte < 0x80) return static_cast<Number>(number);
    }
    throw FormatError("a number is cut short or too large");
  }

  bool done() const { return rest_.empty(); }

 private:
  std::string_view rest_;
};

// These list the fields once, for both directions.
template <typename Coder, typename EditType>
void code_edit_fields(Coder& code, EditType& edit) {
  auto& match = edit.key.match;
  code(edit.key.number, match.source, match.source_length, match.destination, match.destination_length,
       match.source_ports.low, match.source_ports.high, match.destination_ports.low,
       match.destination_ports.high, match.protocol, match.protocol_mask, edit.action, edit.bytes,
       edit.version);
}

template <typename Coder, typename Image>
void code_image_header(Coder& code, Image& image) {
  code(image.capacity, image.base.seed, image.base.rules, image.base.rule_bytes.min,
       image.base.rule_bytes.max);
}

void require(bool condition, const char* otherwise) {
  if (!condition) throw FormatError(otherwise);
}

Edit decode_reissue(Decoder& decoder, const Generator* base, bool size_is_optional) {
  const auto index = decoder.next<std::uint32_t>();
  require(base != nullptr && index < base->size(), "there is no such generated rule");
  return {Operation::kReissue, base->key(index), 0,
          size_is_optional && decoder.done() ? base->bytes(index) : decoder.next<std::uint32_t>()};
}

Edit decode_edit(Decoder& decoder, const Generator* base) {
  const auto opcode = decoder.next<std::uint8_t>();
  if (opcode == kReissueGenerated) return decode_reissue(decoder, base, false);
  Edit edit{static_cast<Operation>(opcode)};
  code_edit_fields(decoder, edit);
  return edit;
}

}  // namespace

std::string encode_edits(std::span<const Edit> edits) {
  Encoder encoder;
  encoder(kRecordFormat);
  for (const Edit& edit : edits) {
    encoder(static_cast<std::uint8_t>(edit.operation));
    code_edit_fields(encoder, edit);
  }
  return encoder.take();
}

std::string encode_reissue(std::uint32_t index, std::optional<std::uint32_t> bytes) {
  Encoder encoder;
  encoder(kReissueFormat, index);
  if (bytes) encoder(*bytes);
  return encoder.take();
}

bool decode_edits(std::string_view record, const Generator* base, std::vector<Edit>& edits) {
  const std::size_t before = edits.size();
  try {
    Decoder decoder(record);
    const auto add = [&](const Edit& edit) {
      require(edit.valid(), "a rule is not valid");
      edits.push_back(edit);
    };
    if (const auto format = decoder.next<std::uint8_t>(); format == kReissueFormat) {
      add(decode_reissue(decoder, base, true));
      require(decoder.done(), "bytes follow the edit");
    } else {
      require(format == kRecordFormat, "unknown format");
      while (!decoder.done()) add(decode_edit(decoder, base));
    }
    return true;
  } catch (const FormatError&) {
    edits.resize(before);
    return false;
  }
}

std::string encode_image(const TableImage& image) {
  Encoder encoder;
  encoder(kImageFormat);
  code_image_header(encoder, image);
  encoder(image.changed.size(), image.others.size());
  std::uint32_t next_index = 0;
  for (const auto& rule : image.changed) {
    encoder(rule.index - next_index, rule.version, rule.bytes);
    next_index = rule.index + 1;
  }
  for (const Edit& edit : image.others) code_edit_fields(encoder, edit);
  return encoder.take();
}

TableImage decode_image(std::string_view bytes) {
  Decoder decoder(bytes);
  if (const auto format = decoder.next<std::uint8_t>(); format != kImageFormat) {
    throw FormatError(fmt::format("the rule snapshot has format {}, and this release reads format {}", format,
                                  kImageFormat));
  }
  TableImage image;
  code_image_header(decoder, image);
  std::uint32_t changed = 0;
  std::uint32_t others = 0;
  decoder(changed, others);
  for (std::uint64_t index = 0; image.changed.size() < changed; ++index) {
    index += decoder.next<std::uint32_t>();
    require(index < image.base.rules, "there is no such generated rule");
    TableImage::Generated rule{static_cast<std::uint32_t>(index)};
    decoder(rule.version, rule.bytes);
    require(rule.version == 0 || Edit{.key = {1}, .bytes = rule.bytes}.valid(), "a rule's size is not valid");
    image.changed.push_back(rule);
  }
  while (image.others.size() < others) {
    Edit edit;
    code_edit_fields(decoder, edit);
    require(edit.valid() && edit.version != 0, "a rule is not valid");
    require(image.others.empty() || image.others.back().key < edit.key, "the rules are out of order");
    image.others.push_back(edit);
  }
  require(decoder.done(), "bytes follow the last rule");
  return image;
}

}  // namespace gracetree::classifier
