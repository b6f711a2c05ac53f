#include <absl/strings/numbers.h>

#include "flows/batch.h"
#include "tools/ingest/format.h"
#include "tools/ingest/text.h"

namespace tidecp::ingest {
namespace {

class TnsFormat final : public Format {
 public:
  explicit TnsFormat(const Options& options) : options_(options) {}

  Row parse(std::string_view line) override {
    split_into(fields_, line.substr(0, line.find('#')), absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (fields_.empty()) return {};
    const int modes = options_.schema.modes();
    if (fields_.size() != modes + 1) {
      return Row::broken(
          "it has {} fields, and a .tns file for this tensor has {} indices and a value",
          fields_.size(), modes);
    }
    Row row{.kind = Row::Kind::kEntry};
    for (int mode = 0; mode < modes; ++mode) {
      const auto key = options_.schema.try_parse_label(mode, fields_[mode]);
      if (!key) return Row::broken("index {} is not a whole number", flows::excerpt(fields_[mode]));
      row.cell[mode] = *key;
    }
    const std::string_view fault =
        absl::SimpleAtod(to_absl(fields_.back()), &row.count)
            ? flows::count_fault(options_.schema, options_.values, row.count)
            : "is not a number";
    if (!fault.empty()) return Row::broken("value {} {}", flows::excerpt(fields_.back()), fault);
    if (row.count == 0) row.kind = Row::Kind::kZero;
    return row;
  }

 private:
  const Options& options_;
  std::vector<std::string_view> fields_;
};

}  // namespace

std::unique_ptr<Format> make_tns_format(const Options& options) {
  return std::make_unique<TnsFormat>(options);
}

}  // namespace tidecp::ingest
