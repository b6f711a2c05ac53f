#include <absl/strings/ascii.h>

#include <algorithm>

#include "flows/batch.h"
#include "flows/number.h"

namespace tidecp::flows {
namespace {

constexpr size_t kMaxColumns = 256;

// The column of a mode, or with `mode` equal to the number of modes, that of the count.
std::string_view column_name(const Schema& schema, int mode) {
  if (mode == schema.modes()) return schema.is_flows() ? "count" : "value";
  return schema.is_flows() && mode == kHour ? "ts" : schema.mode_name(mode);
}

std::string header_of(const Schema& schema) {
  std::string header;
  for (int mode = 0; mode <= schema.modes(); ++mode) {
    header += column_name(schema, mode);
    if (mode < schema.modes()) header += ',';
  }
  return header;
}

std::string_view trimmed(std::string_view text) {
  const auto blank = [](char c) { return c == ' ' || c == '\t' || c == '\r'; };
  while (!text.empty() && blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && blank(text.back())) text.remove_suffix(1);
  return text;
}

// Takes the first field off a line, leaving the comma after it. No label holds a quote, so a
// doubled quote is passed over and not undone.
std::string_view take_field(std::string_view& line) {
  const size_t comma = std::min(line.find(','), line.size());
  const std::string_view field = trimmed(line.substr(0, comma));
  if (!field.starts_with('"')) [[likely]] {
    line.remove_prefix(comma);
    return field;
  }
  const size_t open = field.data() - line.data();
  size_t close = line.find('"', open + 1);
  while (close != line.npos && line.substr(close).starts_with("\"\""))
    close = line.find('"', close + 2);
  if (close == line.npos) throw Error(Code::kInvalid, "a quote is not closed");
  const std::string_view inside = line.substr(open + 1, close - open - 1);
  line = trimmed(line.substr(close + 1));
  if (!line.empty() && line.front() != ',')
    throw Error(Code::kInvalid, "text follows a closing quote");
  return trimmed(inside);
}

class CsvDecoder {
 public:
  CsvDecoder(const Schema& schema, tensor::Values values) : schema_(schema), values_(values) {}

  tensor::Entries decode(BytesView body) && {
    if (body.starts_with("\xef\xbb\xbf")) body.remove_prefix(3);
    entries_.reserve(std::min<size_t>(std::ranges::count(body, '\n'), kMaxBatchEntries));
    for (size_t number = 1; !body.empty(); ++number) {
      const size_t end = std::min(body.find('\n'), body.size());
      const std::string_view line = trimmed(body.substr(0, end));
      body.remove_prefix(std::min(end + 1, body.size()));
      try {
        if (!line.empty()) read_line(line);
      } catch (const Error& error) {
        throw Error(Code::kInvalid, "line {}: {}", number, error.what());
      }
    }
    if (width_ == 0)
      throw Error(Code::kInvalid, "line 1: the header {} is missing", header_of(schema_));
    return std::move(entries_);
  }

 private:
  void read_line(std::string_view line) {
    fields_.clear();
    for (;; line.remove_prefix(1)) {
      if (fields_.size() == kMaxColumns)
        throw Error(Code::kInvalid, "over {} columns", kMaxColumns);
      fields_.push_back(take_field(line));
      if (line.empty()) break;
    }
    width_ == 0 ? read_header() : read_row();
  }

  void read_header() {
    width_ = fields_.size();
    for (int mode = 0; mode <= schema_.modes(); ++mode) {
      const std::string_view name = column_name(schema_, mode);
      for (size_t column = 0; column < width_; ++column) {
        if (absl::AsciiStrToLower(std::string(fields_[column])) != name) continue;
        if (columns_[mode]) throw Error(Code::kInvalid, "the header names '{}' twice", name);
        columns_[mode] = column;
      }
      if (!columns_[mode] && name != "count") {
        throw Error(Code::kInvalid, "the header has no '{}' column; it should be like {}", name,
                    header_of(schema_));
      }
    }
  }

  void read_row() {
    if (fields_.size() != width_) {
      throw Error(Code::kInvalid, "{} fields, but the header has {}", fields_.size(), width_);
    }
    if (entries_.size() == kMaxBatchEntries) {
      throw Error(Code::kInvalid, "a batch holds at most {} entries", kMaxBatchEntries);
    }
    int mode = 0;
    try {
      for (; mode < schema_.modes(); ++mode) {
        entries_.keys[mode].push_back(schema_.parse_label(mode, fields_[*columns_[mode]]));
      }
      entries_.counts.push_back(columns_[mode] ? read_count(fields_[*columns_[mode]]) : 1);
    } catch (const Error& error) {
      throw Error(Code::kInvalid, "{} {}", column_name(schema_, mode), error.what());
    }
  }

  double read_count(std::string_view text) const {
    if (schema_.is_flows() && text.empty()) return 1;
    const auto whole = parse_number<uint32_t>(text);
    const auto count = whole ? std::optional<double>(*whole) : parse_number<double>(text);
    const std::string_view fault =
        count ? count_fault(schema_, values_, *count) : "is not a number";
    if (!fault.empty()) throw Error(Code::kInvalid, "{} {}", excerpt(text), fault);
    return *count;
  }

  const Schema& schema_;
  const tensor::Values values_;
  tensor::Entries entries_{schema_.modes()};
  size_t width_ = 0;  // Zero until the header is read.
  std::array<std::optional<size_t>, kMaxModes + 1> columns_;
  std::vector<std::string_view> fields_;
};

}  // namespace

tensor::Entries decode_csv(const Schema& schema, tensor::Values values, BytesView body) {
  return CsvDecoder(schema, values).decode(body);
}

Bytes encode_csv(const Schema& schema, const tensor::Entries& entries, bool with_header) {
  Bytes body = with_header ? header_of(schema) + '\n' : "";
  for (size_t i = 0; i < entries.size(); ++i) {
    for (int mode = 0; mode < schema.modes(); ++mode) {
      schema.append_label(body, mode, entries.keys[mode][i]);
      body += ',';
    }
    append_number(body, entries.counts[i]);
    body += '\n';
  }
  return body;
}

}  // namespace tidecp::flows
