#include "serve/documents.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.h"
#include "flows/timestamp.h"
#include "serve/limits.h"

namespace tidecp::serve {

json::array ranges_json(const Coverage::mapped_type& ranges) {
  json::array list;
  for (const auto& [first, last] : ranges) list.push_back(json::array{first, last});
  return list;
}

json::object component_json(const Component& component) {
  return {{"id", component.id}, {"weight", component.weight}, {"born", component.born}};
}

json::array labels_json(const flows::Notation& notation, int mode, std::span<const Key> keys) {
  json::array labels;
  for (const Key key : keys) labels.push_back(label_json(notation, mode, key));
  return labels;
}

std::string name_of(const Call& call, const std::string& argument) {
  std::string name = *call.text(argument);
  if (name.empty() || name.size() > kMaxProducerBytes ||
      !std::ranges::all_of(name, absl::ascii_isgraph)) {
    throw Error(Code::kInvalid,
                "a {}'s name must be 1 to {} printable ASCII characters, with no space", argument,
                kMaxProducerBytes);
  }
  return name;
}

int mode_of(const Call& call, const flows::Schema& schema) {
  const std::string name = *call.text("mode");
  if (const std::optional<int> mode = schema.mode_named(name)) return *mode;
  throw Error(Code::kNotFound, "there is no mode '{:.40}', only {}", name,
              fmt::join(schema.mode_names(), ", "));
}

uint64_t parse_end(std::string_view text, uint64_t now) {
  std::optional<uint64_t> end = flows::parse_timestamp(text);
  if (const auto span = flows::parse_span(text)) end = now + *span;
  if (!end || *end > flows::kMaxTimestamp) {
    throw Error(Code::kInvalid,
                "until must be epoch seconds, a time such as 2030-01-31T08:00Z, or a span such as "
                "36h or 7d, not {}",
                flows::excerpt(text));
  }
  return *end;
}

size_t column_of(const VersionInfo& info, uint64_t component_id) {
  const auto found = std::ranges::find(info.components, component_id, &Component::id);
  if (found == info.components.end()) {
    const auto retired = std::ranges::find(info.retired, component_id, &Retired::id);
    throw Error(Code::kNotFound, "version {} has no component {}{}", info.version, component_id,
                retired == info.retired.end()
                    ? ""
                    : fmt::format(": it was retired in version {}", retired->retired));
  }
  return found - info.components.begin();
}

}  // namespace tidecp::serve
