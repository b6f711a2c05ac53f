#include <fmt/ranges.h>

#include <algorithm>

#include "base/bytes.h"
#include "tools/parsers/format.h"
#include "tools/parsers/text.h"
#include "tools/parsers/values.h"

namespace tidecp::parsers {
namespace {

class TnsFormat final : public Format {
 public:
  explicit TnsFormat(const Options& options) : options_(options) {}

  Row parse(std::string_view line) override {
    Row row = parse_values(line);
    if (is_banner(line)) take_banner(line);
    return row;
  }

  std::unique_ptr<Format> clone() const override { return std::make_unique<TnsFormat>(*this); }

  uint64_t state() const override {
    return checksum(fmt::to_string(fmt::join(sizes_, " ")),
                    sizes_follow_ + 2 * uint64_t(sizes_kind_));
  }

 private:
  static constexpr auto kMark = flows::DecimalMark::kPoint;

  Row parse_values(std::string_view line) {
    const size_t comment = line.find_first_of("#%");
    // Windows prints infinity as 1.#INF, and a spreadsheet a share as 5%.
    const bool is_in_number = comment != line.npos && comment > 0 &&
                              (line[comment - 1] == '.' ||
                               (line[comment] == '%' && absl::ascii_isdigit(line[comment - 1])));
    if (!is_in_number) line = line.substr(0, comment);
    const size_t modes = options_.schema.modes();
    // Commas separate only where blanks do not, since they may be decimal marks.
    split_into(fields_, line, absl::ByAnyChar(" \t;\"\x1a"), absl::SkipEmpty());
    if (fields_.size() != modes + 1 || fields_[0].ends_with(',') || fields_.back().ends_with(',')) {
      split_into(fields_, line, absl::ByAnyChar(" \t;\"\x1a,"), absl::SkipEmpty());
    }
    if (fields_.empty()) return {};
    if (fields_.size() == 1 &&
        is_among(fields_[0], "ktensor ttensor tensor matrix tenmat sptenmat")) {
      throw Error(Code::kInvalid, "it is a saved {}, and only an sptensor lists cells", fields_[0]);
    }
    if (!absl::ascii_isdigit(fields_[0][0]) && fields_[0][0] != '+') {
      sizes_kind_ = Row::Kind::kOther;
    } else if (std::exchange(sizes_follow_, false) && take_sizes()) {
      return {.kind = sizes_kind_};
    }
    if (in_header_ && is_header()) return {};
    in_header_ = false;
    if (fields_.size() != modes + 1) {
      return Row::torn(
          "it has {} fields, and a .tns file for this tensor has {} indices and a value",
          fields_.size(), modes);
    }
    Row row{.kind = Row::Kind::kEntry};
    for (size_t mode = 0; mode < modes; ++mode) {
      const auto index = flows::read_index(fields_[mode], kMark);
      if (!index) return Row::broken("index {} {}", flows::excerpt(fields_[mode]), index.fault);
      if (!sizes_.empty() && index.value > sizes_[mode]) {
        return Row::broken("index {} is beyond the size in the header, {}", index.value,
                           sizes_[mode]);
      }
      row.cell[mode].low = index.value;
    }
    // A point is always the decimal mark. A comma before three digits may be either.
    const auto mark = contains(fields_.back(), ",") ? flows::DecimalMark::kUnknown : kMark;
    const auto value = flows::read_count(fields_.back(), mark, options_.schema, options_.values);
    if (!value) return Row::broken("value {} {}", flows::excerpt(fields_.back()), value.fault);
    row.count = value.value;
    if (row.count == 0) row.kind = Row::Kind::kZero;
    return row;
  }

  // It may be indented or quoted, or follow the unended last line of another file.
  static bool is_banner(std::string_view line) {
    line.remove_prefix(std::min(line.find_first_of("#%"), line.size()));
    if (consume(line, "%% ") && contains(line, " coordinate "))
      return lowered(line).starts_with("matrixmarket");
    return (consume(line, "%%") || consume(line, "%")) && lowered(line).starts_with("matrixmarket");
  }

  // Matrix Market's line of sizes, with the number of entries, looks just like an entry.
  void take_banner(std::string_view line) {
    const std::string banner = lowered(line);
    if (!contains(banner, "coordinate") || !contains(banner, "general") ||
        contains(banner, "pattern") || contains(banner, "complex")) {
      throw Error(Code::kInvalid,
                  "of Matrix Market files, only 'coordinate real general' and 'coordinate integer "
                  "general' list every entry with its value");
    }
    sizes_follow_ = true;
    sizes_kind_ = line.starts_with("%%MatrixMarket") ? Row::Kind::kNothing : Row::Kind::kOther;
    sizes_.clear();
  }

  bool take_sizes() {
    const auto is_whole = [](std::string_view text) {
      return flows::read_index(text, kMark).fault == nullptr;
    };
    if (fields_.size() != options_.schema.modes() + 1 || !std::ranges::all_of(fields_, is_whole))
      return false;
    for (const std::string_view size : fields_)
      sizes_.push_back(flows::read_index(size, kMark).value);
    return true;
  }

  // Tensor Toolbox and pyttb write "sptensor", the number of modes, their sizes and the number of
  // entries, each on a line. Others write both numbers and then the sizes, or names of columns.
  bool is_header() {
    const size_t modes = options_.schema.modes();
    if (lowered(fields_[0]) == "sptensor" || fields_[0] == "sep=") return true;
    const auto is_name = [](std::string_view field) { return absl::ascii_isalpha(field[0]); };
    if (fields_.size() == modes + 1) return std::ranges::all_of(fields_, is_name);
    const auto first = flows::read_index(fields_[0], kMark);
    if (!first) return false;
    const int numbers_before = numeric_lines_++;
    if (numbers_before == 1) return fields_.size() == modes;
    if (numbers_before > 1) return numbers_before == 2 && fields_.size() == 1;
    if (fields_.size() > 2) return false;
    if (first.value != modes) {
      throw Error(Code::kInvalid, "its header gives {} modes, and the tensor has {}", first.value,
                  modes);
    }
    return true;
  }

  const Options& options_;
  std::vector<std::string_view> fields_;
  bool in_header_ = true;
  bool sizes_follow_ = false;
  // Up to 0.7.0, the sizes were a record unless they came straight under a plain banner. A sent
  // file is known by its records, so they stay one.
  Row::Kind sizes_kind_ = Row::Kind::kNothing;
  std::vector<uint64_t> sizes_;  // By mode, if a Matrix Market header gave them.
  int numeric_lines_ = 0;        // Of the header.
};

}  // namespace

std::unique_ptr<Format> make_tns_format(const Options& options) {
  return std::make_unique<TnsFormat>(options);
}

}  // namespace tidecp::parsers
