#include "tools/kafka/settings.h"

#include <algorithm>

#include "base/error.h"
#include "flows/schema.h"
#include "flows/text.h"
#include "tools/client/pairs.h"

namespace tidecp::kafka {

Settings read_settings(const std::string& file, std::span<const std::string> more) {
  Settings settings = file.empty() ? Settings() : client::read_pairs(file, '=');
  for (const std::string& setting : more) {
    if (!client::add_pair(settings, setting, '=')) {
      throw Error(Code::kInvalid, "--kafka-option takes NAME=VALUE");
    }
  }
  return settings;
}

void check_topic_name(const std::string& name) {
  constexpr size_t kLongest = 249;
  const auto fits = [](char c) {
    return absl::ascii_isalnum(c) || flows::contains("._-", {&c, 1});
  };
  if (name.empty() || name.size() > kLongest || !std::ranges::all_of(name, fits)) {
    throw Error(Code::kInvalid, "{} is not the name of one topic", flows::excerpt(name));
  }
}

}  // namespace tidecp::kafka
