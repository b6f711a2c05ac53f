#include <simdjson.h>

#include <algorithm>
#include <forward_list>

#include "flows/scan.h"
#include "tools/parsers/flow.h"
#include "tools/parsers/text.h"

namespace tidecp::parsers {
namespace {

namespace json = simdjson::ondemand;

constexpr size_t kMaxShapes = 1 << 15;
constexpr int kMaxDepth = 32;  // An object below that is one value.

// The names of a row's members, up to some point. A log's rows leave out the members that they do
// not need, but only in a few ways. So the shapes form a small tree, in which a row finds its
// columns with about one comparison for each name.
struct Shape {
  std::string last_name;  // As written, with its closing quote. Or a brace, around nested members.
  uint32_t parent = 0;
  uint32_t first_child = 0;  // Zero for none, since that is the root.
  uint32_t next_sibling = 0;
  std::unique_ptr<Columns> columns;  // Once a row has ended here.
};

// Whether the JSON text at `at`, which has padding after it, begins with `name`.
bool begins_with(const char* at, std::string_view name) {
  for (; name.size() > 8; name.remove_prefix(8), at += 8) {
    if (flows::load<uint64_t>(at) != flows::load<uint64_t>(&name[0])) return false;
  }
  return std::equal(name.begin(), name.end(), at, [](char a, char b) { return a == b; });
}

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
    if (consume(line, "[")) line = trimmed(line);
    if (line.ends_with(',') || line.ends_with(']')) line = trimmed(line.substr(0, line.size() - 1));
    if (line.empty() || line.starts_with('#')) return {};
    if (is_unclosed(line)) return {.kind = Row::Kind::kUnclosed, .fault = "a brace is not closed"};
    if (!read_members(line)) {
      const bool of_several = contains(line, "},") || !line.starts_with('{');
      return Row::torn("it is not one whole JSON object{}",
                       of_several ? "; jq -c '.[]' puts each of an array on a line" : "");
    }
    const Columns& columns = columns_of_shape();
    Row row = parse_members(columns);
    row.zeek = zeek_form(columns);
    return row;
  }

  void set_host(std::string_view host) override { host_ = host; }

  std::unique_ptr<Format> clone() const override { return std::make_unique<JsonFormat>(options_); }

 private:
  Row parse_members(const Columns& columns) {
    Fields fields = gather(columns, [&](size_t at) { return text_of(values_[at]); });
    fields[kHost] = host_;
    Row row = parse_flow(fields, flows::DecimalMark::kPoint, columns, options_);
    if (row.kind == Row::Kind::kUnmapped) return row;
    if (row.kind == Row::Kind::kEntry && !columns.index[kCount] &&
        is_optional_in_zeek(options_.mapping[kCount])) {
      return {.kind = Row::Kind::kZero};
    }
    // An ICMP flow may well have no port.
    if (columns.fault.empty() || row.kind == Row::Kind::kPortless || row.kind == Row::Kind::kRepeat)
      return row;
    if (row.kind == Row::Kind::kEntry && !columns.index[kPort]) return row;
    if (row.kind == Row::Kind::kOther || is_other_event(columns))
      return {.kind = Row::Kind::kOther};
    return Row::broken("it has {}; --column ROLE=NAME maps other names", columns.fault);
  }

  // Whether this is the start of an object that is spread over lines. One that began on its first
  // line is a line that was cut short.
  static bool is_unclosed(std::string_view text) {
    if (text.starts_with("{\"") || trimmed(text.substr(0, text.find('\n'))) != "{") return false;
    int depth = 0;
    bool in_string = false;
    for (size_t at = 0; at < text.size(); ++at) {
      if (text[at] == '\\') {
        ++at;
      } else if (text[at] == '"') {
        in_string = !in_string;
      } else if (text[at] == '\n' && in_string) {
        return false;  // No string spans lines, so more of them cannot mend this.
      } else if (!in_string) {
        depth += (text[at] == '{') - (text[at] == '}');
        if (depth == 0) return false;
      }
    }
    return true;
  }

  // As Zeek writes it, a row of conn always has its protocol.
  Row::Zeek zeek_form(const Columns& columns) const {
    using enum Row::Zeek;
    if (!columns.exporter->is_zeek || options_.all_records) {
      return kNeither;
    }
    if (columns.index[kKind] || columns.index[kProto]) return kAsWritten;
    if (columns.only_in_conn || !columns.index[kSrcPort]) return kNeither;
    return columns.foreign_to_conn ? kAsWritten : kBare;
  }

  // Zeek, Suricata and pmacct also log events that are not between two hosts, such as statistics.
  bool is_other_event(const Columns& columns) {
    if (columns.index[kDst] && columns.index[kPort]) return false;
    const std::vector<std::string> names = names_of_shape();
    const auto has = [&](std::string_view name) { return std::ranges::count(names, name) > 0; };
    const bool two_hosts = std::ranges::count_if(values_, [&](std::string_view value) {
                             return is_address(text_of(value));
                           }) >= 2;
    if (has("_path") || has("event_type")) return !two_hosts;
    return has("ts") && names[0] == "ts" && (!two_hosts || has("uid") || has("uids"));
  }

  // Finds the line's shape and values. Only those that are used will be parsed.
  bool read_members(std::string_view line) {
    if (shapes_.size() > kMaxShapes) shapes_.clear();
    if (shapes_.empty()) shapes_.emplace_back();
    shape_ = 0;
    values_.clear();
    unescaped_.clear();
    padded_.resize(std::max(padded_.size(), line.size() + simdjson::SIMDJSON_PADDING));
    line.copy(padded_.data(), line.size());
    json::document document;
    json::object object;
    return parser_.iterate(padded_.data(), line.size(), padded_.size()).get(document) == kFine &&
           document.get_object().get(object) == kFine && read_object(object, 1) &&
           document.current_location().error() == simdjson::OUT_OF_BOUNDS;
  }

  bool read_object(json::object object, int depth) {
    for (auto member : object) {
      json::field field;
      if (std::move(member).get(field) != kFine) return false;
      follow(field.key().raw());
      std::string_view token = field.value().raw_json_token();
      if (token.starts_with('[')) {  // Such as TCP flags by name.
        json::array list;
        if (field.value().get_array().get(list) != kFine || list.raw_json().get(token) != kFine)
          return false;
      }
      if (!token.starts_with('{') || depth == kMaxDepth) {
        values_.push_back(token);
        continue;
      }
      json::object nested;
      follow_child("{");
      if (field.value().get_object().get(nested) != kFine || !read_object(nested, depth + 1)) {
        return false;
      }
      follow_child("}");
    }
    return true;
  }

  // Goes on to the shape that has one more member, whose name begins at `name`.
  void follow(const char* name) {
    for (uint32_t at = shapes_[shape_].first_child; at != 0; at = shapes_[at].next_sibling) {
      const std::string& known = shapes_[at].last_name;
      if (known.back() != '"' || !begins_with(name, known)) continue;
      shape_ = at;
      return;
    }
    size_t size = 0;
    while (name[size] != '"') size += name[size] == '\\' ? 2 : 1;
    follow_child({name, size + 1});
  }

  void follow_child(std::string_view name) {
    uint32_t at = shapes_[shape_].first_child;
    while (at != 0 && shapes_[at].last_name != name) at = shapes_[at].next_sibling;
    if (at == 0) {
      at = shapes_.size();
      shapes_.push_back({std::string(name), shape_, 0, shapes_[shape_].first_child});
      shapes_[shape_].first_child = at;
    }
    shape_ = at;
  }

  // One for each value. Nested members get names like "source.ip".
  std::vector<std::string> names_of_shape() {
    std::vector<std::string_view> steps;
    for (uint32_t at = shape_; at != 0; at = shapes_[at].parent) {
      steps.push_back(shapes_[at].last_name);
    }
    std::vector<std::string> names;
    std::vector<std::string> prefixes(1);
    for (auto step = steps.rbegin(); step != steps.rend(); ++step) {
      if (*step == "{") {
        prefixes.push_back(names.back() + '.');
        names.pop_back();
      } else if (*step == "}") {
        prefixes.pop_back();
      } else {
        names.push_back(prefixes.back() + std::string(text_of('"' + std::string(*step))));
      }
    }
    return names;
  }

  const Columns& columns_of_shape() {
    std::unique_ptr<Columns>& columns = shapes_[shape_].columns;
    if (!columns) {
      const std::vector<std::string> names = names_of_shape();
      const std::vector<std::string_view> views(names.begin(), names.end());
      columns = std::make_unique<Columns>(Columns::find(views, options_.mapping));
    }
    return *columns;
  }

  // What a table would hold for this value. It lasts as long as the token, and until the next row.
  std::string_view text_of(std::string_view token) {
    token = trimmed(token);
    if (token == "null") return "-";
    if (!token.starts_with('"')) return token;
    if (!contains(token, "\\")) return trimmed(token.substr(1, token.size() - 2));
    std::string_view text;
    if (strings_.parse(token.data(), token.size()).get(text) != kFine) return token;
    return unescaped_.emplace_front(trimmed(text));
  }

  static constexpr auto kFine = simdjson::SUCCESS;

  const Options& options_;
  std::string_view host_;
  json::parser parser_;
  simdjson::dom::parser strings_;  // For the rare string with an escape.
  std::string padded_;
  std::vector<Shape> shapes_;
  uint32_t shape_ = 0;
  std::vector<std::string_view> values_;  // As written in `padded_`.
  std::forward_list<std::string> unescaped_;
};

}  // namespace

std::unique_ptr<Format> make_json_format(const Options& options) {
  return std::make_unique<JsonFormat>(options);
}

}  // namespace tidecp::parsers
