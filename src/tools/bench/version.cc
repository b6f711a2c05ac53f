#include "tools/bench/version.h"

#include <algorithm>
#include <boost/json.hpp>

#include "base/error.h"

namespace tidecp::bench {

VersionDocument VersionDocument::parse(const boost::json::value& document,
                                       std::string_view producer) {
  try {
    VersionDocument parsed{
        .version = document.at("version").to_number<Version>(),
        .nonzeros = document.at("nonzeros").to_number<uint64_t>(),
        .cell_digest = std::stoull(document.at("cell_digest").as_string().c_str(), nullptr, 16),
        .fit = document.at("fit").to_number<double>()};
    if (const auto* start = document.as_object().if_contains("window_start");
        start != nullptr && !start->is_null()) {
      parsed.window_start = start->to_number<uint64_t>();
    }
    for (const auto& component : document.at("components").as_array()) {
      parsed.component_ids.push_back(component.at("id").to_number<uint64_t>());
      parsed.weights.push_back(component.at("weight").to_number<double>());
    }
    if (const auto* ranges = document.at("covers").as_object().if_contains(producer)) {
      for (const auto& range : ranges->as_array()) {
        parsed.covered.emplace_back(range.at(0).to_number<uint64_t>(),
                                    range.at(1).to_number<uint64_t>());
      }
    }
    return parsed;
  } catch (const std::exception& error) {
    throw Error(Code::kCorrupt, "a version's document is malformed: {}", error.what());
  }
}

bool VersionDocument::covers(uint64_t first_seq, uint64_t last_seq) const {
  const auto range =
      std::ranges::lower_bound(covered, first_seq, {}, [](auto range) { return range.second; });
  return range != covered.end() && range->first <= first_seq && last_seq <= range->second;
}

}  // namespace tidecp::bench
