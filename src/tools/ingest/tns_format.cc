#include <algorithm>

#include "tools/ingest/format.h"
#include "tools/ingest/text.h"

namespace tidecp::ingest {
namespace {

class TnsFormat final : public Format {
 public:
  explicit TnsFormat(const Options& options) : options_(options) {}

  Row parse(std::string_view line) override {
    line = line.substr(0, line.find_first_of("#%"));
    const size_t modes = options_.schema.modes();
    // Commas separate only where blanks do not, since they may be decimal marks.
    split_into(fields_, line, absl::ByAnyChar(" \t;\"\x1a"), absl::SkipEmpty());
    if (fields_.size() != modes + 1 || fields_[0].ends_with(',') || fields_.back().ends_with(',')) {
      split_into(fields_, line, absl::ByAnyChar(" \t;\"\x1a,"), absl::SkipEmpty());
    }
    if (fields_.empty() || (in_header_ && is_header())) return {};
    in_header_ = false;
    if (fields_.size() != modes + 1) {
      return Row::broken(
          "it has {} fields, and a .tns file for this tensor has {} indices and a value",
          fields_.size(), modes);
    }
    Row row{.kind = Row::Kind::kEntry};
    for (size_t mode = 0; mode < modes; ++mode) {
      const auto index = flows::read_index(fields_[mode], kMark);
      if (!index) return Row::broken("index {} {}", flows::excerpt(fields_[mode]), index.fault);
      row.cell[mode].low = index.value;
    }
    const auto value = flows::read_count(fields_.back(), kMark, options_.schema, options_.values);
    if (!value) return Row::broken("value {} {}", flows::excerpt(fields_.back()), value.fault);
    row.count = value.value;
    if (row.count == 0) row.kind = Row::Kind::kZero;
    return row;
  }

  std::unique_ptr<Format> clone() const override { return std::make_unique<TnsFormat>(*this); }

 private:
  static constexpr auto kMark = flows::DecimalMark::kPoint;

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
  int numeric_lines_ = 0;  // Of the header.
};

}  // namespace

std::unique_ptr<Format> make_tns_format(const Options& options) {
  return std::make_unique<TnsFormat>(options);
}

}  // namespace tidecp::ingest
