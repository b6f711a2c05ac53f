#include <absl/container/flat_hash_map.h>
#include <simdjson.h>

#include <algorithm>

#include "flows/number.h"
#include "tools/ingest/flow.h"
#include "tools/ingest/text.h"

namespace tidecp::ingest {
namespace {

namespace dom = simdjson::dom;

constexpr size_t kMaxShapes = 1024;
constexpr int kMaxDepth = 3;

// Zeek leaves these unset for a connection of one packet. Its JSON then lacks the member.
bool is_optional_in_zeek(std::string_view name) {
  return name == "orig_bytes" || name == "resp_bytes" || name == "duration";
}

class JsonFormat final : public Format {
 public:
  explicit JsonFormat(const Options& options) : options_(options) {}

  Row parse(std::string_view line) override {
    // An array that begins each object on a new line is as good as JSON Lines.
    line = trimmed(line);
    consume(line, "[");
    if (line.ends_with(',') || line.ends_with(']')) line.remove_suffix(1);
    if (line.empty() || line.starts_with('#')) return {};
    if (is_unclosed(line)) return {.kind = Row::Kind::kUnclosed, .fault = "a brace is not closed"};
    dom::object object;
    if (parser_.parse(line.data(), line.size()).get(object) != simdjson::SUCCESS) {
      return Row::broken("it is not one whole JSON object{}",
                         contains(line, "},") ? "; jq -c '.[]' puts each on a line" : "");
    }
    names_.clear();
    values_.clear();
    flatten(object, "", 1);

    const Columns& columns = columns_of_shape();
    size_t used = 0;
    const Fields fields =
        gather(columns, [&](size_t at) { return text_of(values_[at], numbers_[used++]); });
    Row row = parse_flow(fields, flows::DecimalMark::kPoint, columns, options_);
    if (row.kind == Row::Kind::kEntry && !columns.index[kCount] &&
        is_optional_in_zeek(options_.mapping[kCount])) {
      return {.kind = Row::Kind::kZero};
    }
    // An ICMP flow may well have no port.
    if (columns.fault.empty() || row.kind == Row::Kind::kPortless) return row;
    if (row.kind == Row::Kind::kEntry && !columns.index[kPort]) return row;
    if (row.kind == Row::Kind::kOther || is_other_event(columns))
      return {.kind = Row::Kind::kOther};
    return Row::broken("it has {}; --column ROLE=NAME maps other names", columns.fault);
  }

 private:
  // Whether this is the start of an object that is spread over lines. One that began on its first
  // line is a line that was cut short.
  static bool is_unclosed(std::string_view text) {
    if (trimmed(text.substr(0, text.find('\n'))) != "{") return false;
    return !text.ends_with('}') || std::ranges::count(text, '{') > std::ranges::count(text, '}');
  }

  // Zeek, Suricata and pmacct also log events that are not between two hosts, such as statistics.
  bool is_other_event(const Columns& columns) const {
    if (columns.index[kDst] && columns.index[kPort]) return false;
    const std::string_view first = names_.c_str();
    if (first == "_path" || contains(names_, "event_type")) return addresses() < 2;
    return first == "ts" && (addresses() < 2 || contains(names_, "uid"));
  }

  size_t addresses() const {
    return std::ranges::count_if(values_, [](dom::element value) {
      return value.is_string() && is_address(value.get_string().value());
    });
  }

  // Nested members get names like "source.ip".
  void flatten(dom::object object, const std::string& prefix, int depth) {
    for (const auto [name, value] : object) {
      if (value.is_object() && depth < kMaxDepth) {
        flatten(value.get_object(), prefix + std::string(name) + '.', depth + 1);
        continue;
      }
      if (!values_.empty()) names_ += '\0';
      names_.append(prefix).append(name.substr(0, name.find('\0')));
      values_.push_back(value);
    }
  }

  // Rows leave out the members that they do not need, but only in a few ways.
  const Columns& columns_of_shape() {
    if (const auto known = shapes_.find(names_); known != shapes_.end()) return known->second;
    if (shapes_.size() == kMaxShapes) shapes_.clear();
    std::vector<std::string_view> names;
    split_into(names, names_, absl::ByChar('\0'));
    return shapes_[names_] = Columns::find(names, options_.mapping);
  }

  static std::string_view text_of(dom::element value, std::string& text) {
    if (value.is_string()) return trimmed(value.get_string().value());
    if (value.is_null()) return "-";  // As Zeek's tables write it.
    text.clear();
    if (value.is_int64()) {
      flows::append_number(text, value.get_int64().value());
    } else if (value.is_number()) {
      fmt::format_to(std::back_inserter(text), "{}", value.get_double().value());
    } else {
      text = simdjson::minify(value);
    }
    return text;
  }

  const Options& options_;
  dom::parser parser_;
  std::string names_;  // Joined by NULs.
  std::vector<dom::element> values_;
  absl::flat_hash_map<std::string, Columns> shapes_;
  std::array<std::string, 2 * kRoles> numbers_;
};

}  // namespace

std::unique_ptr<Format> make_json_format(const Options& options) {
  return std::make_unique<JsonFormat>(options);
}

}  // namespace tidecp::ingest
