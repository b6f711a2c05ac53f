#include "tools/forward/words.h"

#include <absl/time/clock.h>
#include <fmt/ranges.h>

#include <boost/json.hpp>

#include "tools/forward/policy.h"

namespace tidecp::forward {
namespace {

namespace json = boost::json;

// Such as "dst 192.0.2.1, 192.0.2.2 and 7 more", or nothing if the mode has no label.
std::string some_labels(const json::value& item, std::string_view mode, std::string_view total) {
  constexpr size_t kShown = 3;
  const json::value* const names = item.as_object().if_contains("names");
  std::vector<std::string> shown;
  for (const json::value& label : item.at(mode).as_array()) {
    if (shown.size() < kShown) shown.push_back(client::named(label, names));
  }
  const json::value& all = item.at("counts").at(total);
  if (all.is_null()) {  // Hidden hosts have left it unknown.
    if (shown.empty()) return fmt::format(" {} unknown", mode);
    return fmt::format(" {} {} and an unknown number more", mode, fmt::join(shown, ","));
  }
  const auto count = all.to_number<size_t>();
  if (shown.empty()) return count == 0 ? "" : fmt::format(" {} {}", count, total);
  const std::string more = fmt::format(" and {} more", count - shown.size());
  return fmt::format(" {} {}{}", mode, fmt::join(shown, ","), count > shown.size() ? more : "");
}

std::string all_labels(const json::value& item) {
  return some_labels(item, "src", "sources") + some_labels(item, "dst", "destinations") +
         some_labels(item, "port", "ports");
}

}  // namespace

std::string summary_of(const json::object& event) {
  const json::value& finding = event.at("finding");
  std::string line = fmt::format("{} {} {}:{}", plain(event.at("type")), plain(finding.at("kind")),
                                 plain(finding.at("id")), all_labels(finding));
  if (const json::value* gained = event.if_contains("new")) line += "; new:" + all_labels(*gained);
  if (const json::value* cause = event.if_contains("cause")) line += "; cause: " + plain(*cause);
  return line;
}

void shorten_lists(json::object& item) {
  for (const char* name : {"hours", "components", "cut"}) item.erase(name);
  for (const char* mode : {"src", "dst", "port"}) {
    json::array& labels = item.at(mode).as_array();
    labels.resize(std::min(labels.size(), kPolicy.short_labels));
  }
}

json::object short_form(json::object event) {
  shorten_lists(event.at("finding").as_object());
  if (event.contains("new")) shorten_lists(event.at("new").as_object());
  return event;
}

std::string time_text(std::chrono::nanoseconds ahead) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now() + absl::FromChrono(ahead),
                          absl::UTCTimeZone());
}

}  // namespace tidecp::forward
