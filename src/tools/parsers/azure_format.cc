#include <algorithm>

#include "base/bytes.h"
#include "flows/csv.h"
#include "tools/parsers/flow.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

constexpr size_t kMinFields = 8;
constexpr size_t kDirectionField = 6;  // Whether it came in or went out.

Columns columns_named(std::string_view list, const Options& options) {
  std::vector<std::string_view> names;
  split_into(names, list, ' ');
  Columns columns = Columns::find(names, options.mapping);
  if (!columns.fault.empty()) throw Error(Code::kInvalid, "Azure's flows have {}", columns.fault);
  return columns;
}

// A blob is one JSON object, on one line or printed over many. No other string in it looks like a
// flow, so its structure does not matter. The flows are those of the last interface and set of
// rules that it has named.
class AzureFormat final : public Format {
 public:
  explicit AzureFormat(const Options& options)
      : options_(options),
        of_network_(columns_named(kAzureNetworkFields, options)),
        of_group_(columns_named(kAzureGroupFields, options)) {}

  Row parse(std::string_view line) override {
    Row all{.kind = Row::Kind::kSeveral};
    std::string_view name;  // The string before the one in hand.
    for (size_t open = line.find('"'); open != line.npos;) {
      size_t close = open + 1;
      while (close < line.size() && line[close] != '"') close += line[close] == '\\' ? 2 : 1;
      if (close >= line.size()) {
        all.rows.push_back(Row::torn("it ends inside a string"));
        break;
      }
      const std::string_view text = line.substr(open + 1, close - open - 1);
      if (!text.empty() && absl::ascii_isdigit(text[0]) && contains(text, ",")) {
        all.rows.emplace_back(parse_tuple(text)).text = text;
      } else if (name == "mac" || name == "macAddress") {
        mac_ = text;
      } else if (name == "resourceId" || name == "aclID") {
        rules_ = checksum(text);
      }
      name = text;
      open = line.find('"', close + 1);
    }
    if (!all.rows.empty()) return all;
    return names_two_hosts(line) ? Row::broken("it is not in the format of Azure's rows above it")
                                 : Row();
  }

  std::unique_ptr<Format> clone() const override { return std::make_unique<AzureFormat>(*this); }

  uint64_t state() const override { return checksum(mac_, rules_); }

 private:
  // A virtual network's protocols are numbers, and a security group's are letters.
  Row parse_tuple(std::string_view text) {
    csv_.split(text);
    const auto values = csv_.fields();
    if (values.size() < kMinFields)
      return Row::broken("{} has too few fields", flows::excerpt(text));
    const std::string_view protocol = values[*of_group_.index[kProto]];
    const bool is_letter = protocol.size() == 1 && absl::ascii_isalpha(protocol[0]);
    const Columns& columns = is_letter ? of_group_ : of_network_;
    Fields fields = gather(
        columns, [&](size_t at) { return at < values.size() ? values[at] : std::string_view(); });
    if (is_letter) fields[kProto] = protocol == "T" ? "tcp" : protocol == "U" ? "udp" : "icmp";
    const std::string rules = fmt::to_string(rules_);
    // An interface begins a connection once, so until one is named, unlike flows are of two.
    fields[kObserver] = mac_.empty() ? text : mac_;
    fields[kInput] = values[kDirectionField];
    fields[kOutput] = rules;
    return parse_flow(fields, flows::DecimalMark::kPoint, columns, options_);
  }

  const Options& options_;
  const Columns of_network_;
  const Columns of_group_;
  flows::Csv csv_;
  std::string mac_;
  uint64_t rules_ = 0;
};

}  // namespace

std::unique_ptr<Format> make_azure_format(const Options& options) {
  return std::make_unique<AzureFormat>(options);
}

}  // namespace tidecp::parsers
