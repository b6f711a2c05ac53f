#include "query/boxes.h"

namespace tidecp::query {

BoxIndex::BoxIndex(std::span<const Box> boxes) : boxes_(boxes) {
  constexpr size_t kMostKeys = 1024;
  for (uint32_t place = 0; place < boxes.size(); ++place) {
    const auto sources = boxes[place].at(0).listed(kMostKeys);
    const auto destinations = boxes[place].at(1).listed(sources ? sources->size() : kMostKeys);
    if (!sources && !destinations) {
      wide_.push_back(place);
      continue;
    }
    for (const Key key : destinations ? *destinations : *sources) {
      by_key_[destinations ? 1 : 0][key].push_back(place);
    }
  }
}

bool BoxIndex::holds(const Box& box, std::span<const Key> cell) {
  return std::ranges::equal(box, cell, &flows::KeyRanges::contains);
}

void keep_to(std::vector<Box> boxes, int modes, Query& query) {
  for (int mode = 0; mode < modes; ++mode) {
    std::vector<flows::KeyRange> ranges;
    for (const Box& box : boxes) std::ranges::copy(box[mode].all(), std::back_inserter(ranges));
    query.narrow(mode, flows::KeyRanges(std::move(ranges)));
  }
  query.boxes = std::move(boxes);
}

}  // namespace tidecp::query
