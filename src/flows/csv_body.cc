#include <algorithm>

#include "flows/batch.h"
#include "flows/csv.h"
#include "flows/number.h"
#include "flows/scan.h"
#include "flows/text.h"

namespace tidecp::flows {
namespace {

constexpr size_t kMaxLinesOfRow = 100;

// Room is made for rows of this length. That spares a pass to count them.
constexpr size_t kShortRowBytes = 36;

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

class CsvDecoder {
 public:
  CsvDecoder(const Schema& schema, tensor::Values values, BytesView body, Ports ports)
      : schema_(schema), values_(values), ports_(ports), rest_(body) {}

  tensor::Entries decode() && {
    consume(rest_, "\xef\xbb\xbf");
    entries_.reserve(std::min<size_t>(rest_.size() / kShortRowBytes, kMaxBatchEntries));
    while (!rest_.empty()) {
      const size_t number = lines_ + 1;
      try {
        read_line(take_line());
      } catch (const Error& error) {
        throw Error(Code::kInvalid, "line {}: {}", number, error.what());
      }
    }
    if (header_.empty())
      throw Error(Code::kInvalid, "line 1: the header {} is missing", header_of(schema_));
    if (entries_.empty() && header_has_number_) {
      throw Error(Code::kInvalid,
                  "line {}: the header holds data, and no row follows it. The line ends may have "
                  "been dropped, as curl -d does: use --data-binary or -T",
                  header_line_);
    }
    return std::move(entries_);
  }

 private:
  // A line ends with LF, with CR, or with both.
  std::string_view take_line() {
    const auto is_line_end = [](Block bytes) { return (bytes == '\n') | (bytes == '\r'); };
    const std::string_view line = rest_.substr(0, find_byte(rest_, is_line_end));
    rest_.remove_prefix(line.size());
    consume(rest_, "\r");
    consume(rest_, "\n");
    ++lines_;
    return line;
  }

  void read_line(std::string_view line) {
    if (is_filler(line) || line == header_) return;
    header_.empty() ? read_header(line) : read_row(line);
  }

  void read_header(std::string_view line) {
    std::string_view missing;
    for (const char separator : kSeparators) {
      csv_ = Csv(separator);
      if (csv_.split(line) != Csv::Outcome::kWhole) continue;
      const std::string_view lacks = find_columns();
      if (lacks.empty()) {
        csv_.take_as_header();
        header_ = line;
        header_line_ = lines_;
        header_has_number_ = std::ranges::any_of(csv_.fields(), [](std::string_view name) {
          return !name.empty() && absl::ascii_isdigit(name[0]);
        });
        return;
      }
      if (missing.empty() || columns_[0]) missing = lacks;
    }
    throw Error(Code::kInvalid, "the header has no '{}' column; it should be like {}",
                missing.empty() ? column_name(schema_, 0) : missing, header_of(schema_));
  }

  // Returns the first name that the header lacks, if any.
  std::string_view find_columns() {
    columns_ = {};
    for (int mode = 0; mode <= schema_.modes(); ++mode) {
      const std::string_view name = column_name(schema_, mode);
      for (size_t column = 0; column < csv_.fields().size(); ++column) {
        if (lowered(csv_.fields()[column]) != name) continue;
        if (columns_[mode]) throw Error(Code::kInvalid, "the header names '{}' twice", name);
        columns_[mode] = column;
      }
      if (!columns_[mode] && name != "count") return name;
    }
    return {};
  }

  // A quoted field may span lines. But a stray quote must not swallow the rows after it, so a line
  // that is a row by itself, with its quotes or without, is never taken for a continuation.
  void split(std::string_view row) {
    Csv::Outcome outcome = csv_.split(row);
    for (size_t lines = 1; outcome == Csv::Outcome::kUnclosed; ++lines) {
      const std::string_view next = take_line();
      if (lines == kMaxLinesOfRow || csv_.split(next) == Csv::Outcome::kWhole ||
          csv_.ends_in_row(std::string_view(row.begin(), next.end()))) {
        throw Error(Code::kInvalid, "a quote is not closed");
      }
      outcome = csv_.split(std::string_view(row.begin(), next.end()));
    }
    if (outcome == Csv::Outcome::kWhole) return;
    throw Error(Code::kInvalid, "{} fields, but the header has {}", csv_.fields().size(),
                csv_.width());
  }

  void read_row(std::string_view line) {
    split(line);
    if (entries_.size() == kMaxBatchEntries) {
      throw Error(Code::kInvalid, "a batch holds at most {} entries", kMaxBatchEntries);
    }
    const DecimalMark mark = csv_.decimal_mark();
    const int modes = schema_.modes();
    if (schema_.is_flows()) {
      for (const int mode : {kSrc, kDst}) add(mode, checked(mode, read_address(field(mode))));
      add(kPort, {0, port_label(mark)});
      add(kHour, schema_.bin_of(checked(kHour, times_.read(field(kHour), mark, Epoch::kSeconds))));
    } else {
      for (int mode = 0; mode < modes; ++mode) {
        add(mode, {0, checked(mode, read_index(field(mode), mark))});
      }
    }
    Reading<double> count{1};
    if (!schema_.is_flows() || (columns_[modes] && !field(modes).empty())) {
      count = read_count(field(modes), mark, schema_, values_);
      if (count && count.value == 0) count.fault = count_fault(schema_, values_, 0);
    }
    entries_.counts.push_back(checked(modes, count));
  }

  uint64_t port_label(DecimalMark mark) const {
    if (ports_ == Ports::kPlain) return checked(kPort, read_port(field(kPort), mark));
    return checked(kPort, read_port_label(field(kPort), mark));
  }

  // Not push_back, which would take the key through memory.
  void add(int mode, Key key) { entries_.keys[mode].emplace_back() = key; }

  std::string_view field(int mode) const { return csv_.fields()[*columns_[mode]]; }

  template <class T>
  T checked(int mode, Reading<T> reading) const {
    if (!reading) refuse(mode, reading.fault);
    return reading.value;
  }

  [[noreturn]] void refuse(int mode, const char* fault) const {
    if (schema_.is_flows() && mode < kPort && field(mode).find('@') != std::string_view::npos) {
      fault = "is not an address: give the batch's site as ?site=NAME";
    }
    throw Error(Code::kInvalid, "{} {} {}", column_name(schema_, mode), excerpt(field(mode)),
                fault);
  }

  const Schema& schema_;
  const tensor::Values values_;
  const Ports ports_;
  const TimeReader times_;
  std::string_view rest_;
  size_t lines_ = 0;
  std::string_view header_;
  size_t header_line_ = 0;
  bool header_has_number_ = false;
  Csv csv_;
  std::array<std::optional<size_t>, kMaxModes + 1> columns_;
  tensor::Entries entries_{schema_.modes()};
};

}  // namespace

// Every row begins after a line end.
size_t most_csv_entries(BytesView body) {
  const auto ends_line = [](char byte) -> uint32_t { return (byte == '\n') | (byte == '\r'); };
  uint32_t rows = 0;
  for (size_t i = 1; i < body.size(); ++i) rows += ends_line(body[i - 1]) & ~ends_line(body[i]);
  return std::min<size_t>(rows, kMaxBatchEntries);
}

tensor::Entries decode_csv(const Schema& schema, tensor::Values values, BytesView body,
                           Ports ports) {
  return CsvDecoder(schema, values, body, ports).decode();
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
