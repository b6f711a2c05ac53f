#include "networks/csv.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <bit>

#include "flows/csv.h"
#include "flows/text.h"
#include "networks/text.h"

namespace tidecp::networks {
namespace {

using flows::excerpt;

enum Column : uint8_t { kNetwork, kName, kSite, kTags };
constexpr std::array<std::string_view, 4> kColumnNames = {"network", "name", "site", "tags"};
constexpr std::array<std::pair<std::string_view, Column>, 4> kAliases = {
    {{"prefix", kNetwork}, {"cidr", kNetwork}, {"subnet", kNetwork}, {"tag", kTags}}};

constexpr size_t kMostNameBytes = 256;
constexpr size_t kMostTagsBytes = 1024;
constexpr size_t kMostRowBytes = 64 << 10;

// A spreadsheet would run such a field as a formula. So it gets a further apostrophe in a file.
bool needs_apostrophe(std::string_view text) {
  const size_t first = text.find_first_not_of('\'');
  return first != text.npos && flows::contains("=+-@", text.substr(first, 1));
}

// Cuts a text into rows, whose quoted fields may have line breaks.
class Rows {
 public:
  explicit Rows(BytesView text) : rest_(text) { flows::consume(rest_, "\xef\xbb\xbf"); }

  size_t line() const { return line_; }  // Where the last row began.

  // Nothing at the end. The fields last until the next call.
  std::optional<std::span<const std::string_view>> next() {
    while (!rest_.empty()) {
      line_ = lines_ + 1;
      std::string_view row = take_line();
      if (!csv_ && row.size() == 5 && row.starts_with("sep=")) csv_.emplace(row.back());
      if (flows::is_filler(row) || flows::trimmed(row).starts_with('#')) continue;
      if (!csv_) {
        const size_t separator = row.find_first_of(",;\t");
        if (separator == row.npos) return split_single(row);
        csv_.emplace(row[separator]);
      }
      for (size_t joined = 0; true; ++joined) {
        if (row.size() > kMostRowBytes) throw Error(Code::kInvalid, "the row is too long");
        const flows::Csv::Outcome outcome = csv_->split(row);
        if (outcome == flows::Csv::Outcome::kWhole) return csv_->fields();
        if (outcome == flows::Csv::Outcome::kWrongWidth)
          throw Error(Code::kInvalid, "the row has too many fields");
        if (rest_.empty() || joined == kMostJoinedLines)
          throw Error(Code::kInvalid, "a quote is not closed");
        const std::string_view more = take_line();
        row = {row.begin(), more.end()};
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr size_t kMostJoinedLines = 32;

  std::string_view take_line() {
    const auto is_break = [](char c) { return c == '\n' || c == '\r'; };
    const std::string_view line(rest_.begin(), std::ranges::find_if(rest_, is_break));
    rest_.remove_prefix(line.size());
    flows::consume(rest_, "\r");
    flows::consume(rest_, "\n");
    ++lines_;
    return line;
  }

  // The separator is not known until a row has one.
  std::span<const std::string_view> split_single(std::string_view row) {
    if (single_.split(row) != flows::Csv::Outcome::kWhole)
      throw Error(Code::kInvalid, "a quote is not closed");
    return single_.fields();
  }

  std::string_view rest_;
  std::optional<flows::Csv> csv_;
  flows::Csv single_;
  size_t lines_ = 0;
  size_t line_ = 1;
};

class Parser {
 public:
  explicit Parser(size_t most_bytes) : builder_(most_bytes) {}

  // Returns false if the first row is no header.
  bool take_header(std::span<const std::string_view> fields);
  Table::Row row_of(std::span<const std::string_view> fields);
  Table::Builder& builder() { return builder_; }
  Parsed finish() && { return {std::move(builder_).finish(), std::move(ignored_)}; }

 private:
  std::string_view text_of(std::span<const std::string_view> fields, Column column);

  Table::Builder builder_;
  std::array<size_t, 4> places_ = {0, 1, 2, 3};  // By column.
  size_t width_ = 4;
  std::vector<std::string> ignored_;
  std::array<std::string, 4> texts_;  // Of the last row, by column.
  flows::Network network_;
};

bool Parser::take_header(std::span<const std::string_view> fields) {
  std::array<size_t, 4> places;
  places.fill(SIZE_MAX);
  std::vector<std::string> ignored;
  for (size_t place = 0; place < fields.size(); ++place) {
    const std::string name = flows::lowered(fields[place]);
    size_t column = std::ranges::find(kColumnNames, name) - kColumnNames.begin();
    for (const auto& [alias, meant] : kAliases) column = name == alias ? meant : column;
    if (place == 0 && flows::parse_address(name.substr(0, name.find_first_of("/@")))) return false;
    if (column == places.size()) {
      if (!name.empty()) ignored.push_back(is_printable(name) ? name : excerpt(name));
    } else if (std::exchange(places[column], place) != SIZE_MAX) {
      throw Error(Code::kInvalid, "two columns stand for {}", kColumnNames[column]);
    }
  }
  if (places[kNetwork] == SIZE_MAX) {
    throw Error(Code::kInvalid,
                "{} is not an address or a CIDR network, and the line is no header such as {}",
                excerpt(fields[0]), fmt::join(kColumnNames, ","));
  }
  places_ = places;
  width_ = fields.size();
  ignored_ = std::move(ignored);
  return true;
}

std::string_view Parser::text_of(std::span<const std::string_view> fields, Column column) {
  std::string_view text = places_[column] < fields.size() ? fields[places_[column]] : "";
  if (text.starts_with('\'') && needs_apostrophe(text)) text.remove_prefix(1);
  if (std::ranges::any_of(text,
                          [](char c) { return c == '"' || c == '\t' || c == '\r' || c == '\n'; })) {
    text = texts_[column] =
        absl::StrReplaceAll(flows::to_absl(text),
                            {{"\"\"", "\""}, {"\r\n", " "}, {"\r", " "}, {"\n", " "}, {"\t", " "}});
  }
  if (!is_printable(text)) {
    throw Error(Code::kInvalid,
                "the {} field has a control character, or is not UTF-8: save the file as UTF-8",
                kColumnNames[column]);
  }
  return text;
}

Table::Row Parser::row_of(std::span<const std::string_view> fields) {
  if (fields.size() > width_ &&
      !std::ranges::all_of(fields.subspan(width_), &std::string_view::empty)) {
    throw Error(Code::kInvalid,
                "it has {} fields, and the table {} columns: put quotes around a field with commas",
                fields.size(), width_);
  }
  const std::string_view written = text_of(fields, kNetwork);
  network_ = flows::parse_network(written);
  Table::Row row{.addresses = network_.addresses,
                 .is_address = !flows::contains(written, "/"),
                 .has_at = !network_.site.empty(),
                 .name = text_of(fields, kName),
                 .site = text_of(fields, kSite),
                 .tags = text_of(fields, kTags)};
  if (row.has_at && !row.site.empty() && row.site != network_.site)
    throw Error(Code::kInvalid, "{} cannot be of the site {}", excerpt(written), excerpt(row.site));
  if (row.has_at) row.site = network_.site;
  if (!row.site.empty()) flows::check_site_name(row.site);
  if (row.name.size() > kMostNameBytes)
    throw Error(Code::kInvalid, "a name has at most {} bytes", kMostNameBytes);
  if (row.tags.size() > kMostTagsBytes)
    throw Error(Code::kInvalid, "a row's tags have at most {} bytes", kMostTagsBytes);
  if (row.tags.find_first_of(" ,;|") != row.tags.npos)
    row.tags = texts_[kTags] = fmt::to_string(fmt::join(tags_in(row.tags), ";"));
  return row;
}

void append_field(Bytes& out, std::string_view text) {
  const bool is_quoted = text.find_first_of(",\"") != text.npos;
  out.append(is_quoted ? ",\"" : ",").append(needs_apostrophe(text) ? "'" : "");
  if (!is_quoted) {
    out.append(text);
    return;
  }
  out.append(absl::StrReplaceAll(flows::to_absl(text), {{"\"", "\"\""}})).push_back('"');
}

void append_row(Bytes& out, const Table::Row& row) {
  const auto [first, last] = row.addresses;
  const int host_bits = std::popcount(first.high ^ last.high) + std::popcount(first.low ^ last.low);
  flows::append_address(out, first);
  if (!row.is_address)
    fmt::format_to(std::back_inserter(out), "/{}", (flows::is_ipv4(first) ? 32 : 128) - host_bits);
  if (row.has_at) out.append("@").append(row.site);
  for (const std::string_view text : {row.name, row.site, row.tags}) append_field(out, text);
  out.push_back('\n');
}

}  // namespace

Parsed parse_csv(BytesView text, size_t most_bytes) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff"))
    throw Error(Code::kInvalid, "line 1: this is UTF-16, so save the file as UTF-8");
  Rows rows(text);
  Parser parser(most_bytes);
  const auto naming_line = [&](auto read) {
    try {
      return read();
    } catch (const Error& error) {
      throw Error(error.code(), "line {}: {}", rows.line(), error.what());
    }
  };
  const auto next = [&] { return naming_line([&] { return rows.next(); }); };
  auto fields = next();
  // A download that failed must not empty the table.
  if (!fields) {
    throw Error(Code::kInvalid, "line 1: there is nothing. To empty the table, send the header {}",
                fmt::join(kColumnNames, ","));
  }
  if (naming_line([&] { return parser.take_header(*fields); })) fields = next();
  for (; fields; fields = next())
    parser.builder().add(naming_line([&] { return parser.row_of(*fields); }), rows.line());
  return std::move(parser).finish();
}

std::optional<size_t> append_csv(Bytes& out, const Table& table, size_t place, size_t most_bytes) {
  if (place == 0) out += fmt::format("{}\n", fmt::join(kColumnNames, ","));
  return table.visit_rows(place, [&](const Table::Row& row) {
    append_row(out, row);
    return out.size() < most_bytes;
  });
}

}  // namespace tidecp::networks
