
#include <algorithm>

#include "tools/ingest/flow.h"
#include "tools/ingest/text.h"

namespace tidecp::ingest {
namespace {

// A space stands for any run of blanks.
constexpr std::string_view kSeparators = "\t,;| ";

// Just past the quote that closes the one at `open`, or npos. A doubled quote closes nothing.
size_t after_quotes(std::string_view line, size_t open) {
  while (true) {
    const size_t close = line.find('"', open + 1);
    if (close == line.npos) return close;
    open = close + 1;
    if (open == line.size() || line[open] != '"') return open;
  }
}

// Returns false if the line ends inside quotes. No field that is used can hold a quote, so doubled
// ones are left as they are.
bool split(std::string_view line, char separator, bool quoting,
           std::vector<std::string_view>& fields) {
  fields.clear();
  if (separator == ' ') line = trimmed(line);
  for (size_t start = 0, end = 0; start <= line.size(); start = end + 1) {
    while (start < line.size() && line[start] == ' ') ++start;
    const bool quoted = quoting && start < line.size() && line[start] == '"';
    end = quoted ? after_quotes(line, start) : start;
    if (end == line.npos) return false;
    while (end < line.size() && line[end] != separator) ++end;
    std::string_view field = line.substr(start, end - start);
    while (field.ends_with(' ')) field.remove_suffix(1);
    if (quoted && field.ends_with('"')) {
      field = trimmed(field.substr(1, field.size() - 2));
    }
    fields.push_back(field);
  }
  return true;
}

class TableFormat final : public Format {
 public:
  explicit TableFormat(const Options& options) : options_(options) {}

  Row parse(std::string_view line) override {
    if (std::exchange(summary_follows_, false)) return {};
    if (line.starts_with('#')) return parse_comment(line.substr(1));
    if (!columns_ && !options_.fields.empty() && !is_filler(line)) use_given_fields(line);

    Row row = columns_ ? parse_data(line) : Row::broken("this is above the header");
    if (row.kind != Row::Kind::kBroken) return row;
    if (is_filler(line) || take_header(line)) return {};
    return row;
  }

  std::string doubt() const override {
    if (columns_) return {};
    if (nearest_.found() == 0) {
      return "it is not JSON Lines, and no line names the columns of a flow log; name them with "
             "--column, or with --fields if there is no header";
    }
    return fmt::format("its header {} has {}; --column ROLE=NAME maps other names", nearest_line_,
                       nearest_.fault);
  }

  std::string_view zeek_path() const override { return zeek_path_; }

 private:
  Row parse_data(std::string_view line) {
    if (!split(line, separator_, !is_zeek_, fields_)) {
      return {.kind = Row::Kind::kUnclosed, .fault = "a quote is not closed"};
    }
    while (fields_.size() > columns_->fields && fields_.back().empty()) fields_.pop_back();
    if (fields_.size() < needed_fields_ || fields_.size() > columns_->fields) {
      return Row::broken("it has {} fields, and the header {}", fields_.size(), needed_fields_);
    }
    // Semicolons come from countries where a point groups thousands.
    if (const auto at = columns_->index[kCount]; at && separator_ == ';') {
      const std::string_view count = fields_[*at];
      if (count.size() > 4 && count.size() < 8 && count[count.size() - 4] == '.' &&
          count[0] != '0') {
        return Row::broken("count {} may be in thousands; leave out the point",
                           flows::excerpt(count));
      }
    }
    return parse_flow(fields_, *columns_, options_);
  }

  Row parse_comment(std::string_view text) {
    if (consume(text, "path")) {
      zeek_path_ = trimmed(text.substr(text.starts_with(',')));
    } else if (consume(text, "fields") && !text.empty()) {
      // Rows must not be read by an earlier header if this one is of no use.
      columns_.reset();
      is_zeek_ = take_header(text.substr(1));
    } else if (!columns_) {
      take_header(text);
    }
    return {};
  }

  // Rows that spreadsheets and nfdump add around the data.
  bool is_filler(std::string_view line) {
    summary_follows_ = line.starts_with("flows,bytes,packets");
    return summary_follows_ || line.starts_with("Summary") || line.starts_with("sep=") ||
           line == "No matching flows" || line.find_first_not_of("\t,;| \"[\x1a") == line.npos;
  }

  bool take_header(std::string_view line) {
    for (const char separator : kSeparators) {
      if (!split(line, separator, true, fields_)) continue;
      Columns columns = Columns::find(fields_, options_.mapping);
      if (columns.fault.empty()) {
        while (fields_.back().empty()) fields_.pop_back();
        use(std::move(columns), separator, fields_.size());
        return true;
      }
      if (columns.found() > nearest_.found() && (separator != ' ' || columns.found() > 2)) {
        nearest_ = std::move(columns);
        nearest_line_ = flows::excerpt(line);
      }
    }
    return false;
  }

  void use_given_fields(std::string_view line) {
    const std::vector<std::string_view> names(options_.fields.begin(), options_.fields.end());
    Columns columns = Columns::find(names, options_.mapping);
    if (!columns.fault.empty()) throw Error(Code::kInvalid, "--fields has {}", columns.fault);
    const auto separator = std::ranges::find_first_of(kSeparators, line);
    use(std::move(columns), separator == kSeparators.end() ? ',' : *separator, names.size());
  }

  void use(Columns columns, char separator, size_t needed_fields) {
    columns_ = std::move(columns);
    separator_ = separator;
    needed_fields_ = needed_fields;
    is_zeek_ = false;
  }

  const Options& options_;
  std::optional<Columns> columns_;
  char separator_ = ',';
  size_t needed_fields_ = 0;  // Up to the last that has a name.
  bool is_zeek_ = false;      // Zeek escapes separators, and its quotes mean nothing.
  bool summary_follows_ = false;
  std::string zeek_path_;
  Columns nearest_;  // The best of the lines that failed to be a header.
  std::string nearest_line_;
  std::vector<std::string_view> fields_;
};

}  // namespace

std::unique_ptr<Format> make_table_format(const Options& options) {
  return std::make_unique<TableFormat>(options);
}

}  // namespace tidecp::ingest
