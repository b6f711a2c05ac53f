#include "tools/ingest/send/batch.h"

#include "flows/batch.h"
#include "flows/schema.h"
#include "flows/unsure.h"

namespace tidecp::ingest {

size_t Batch::leave_out(size_t first, size_t end) {
  const size_t from = entries_above(first);
  const size_t to = entries_above(end);
  for (std::vector<Key>& keys : entries.keys) keys.erase(keys.begin() + from, keys.begin() + to);
  entries.counts.erase(entries.counts.begin() + from, entries.counts.begin() + to);
  if (from < to) std::erase_if(stops, [&](const Stop& it) { return it.entries > from; });
  for (Row& row : rows) {
    row.entries -= std::clamp<size_t>(row.entries, from, to) - from;
    if (settled.size() == flows::kMaxBatchEntries) settled.pop_front();
    settled.push_back(row);
  }
  rows.clear();
  return to - from;
}

void Batch::unsettle(size_t count) {
  rows.insert(rows.begin(), settled.begin(), settled.end());
  rows.erase(rows.begin(), rows.end() - std::min(count, rows.size()));
  settled.clear();
}

void Batch::make_unsure(size_t row) {
  if (!has_flow(row)) return;
  Key& port = entries.keys[flows::kPort][rows[row].entries];
  port = flows::unsure_port(port);
}

Batch Batch::part(size_t from, size_t to) const {
  const bool is_last = to > stops.size();
  const size_t begin = from == 0 ? 0 : stops[from - 1].entries;
  const size_t end = is_last ? entries.size() : stops[to - 1].entries;
  Batch part{.cursor = cursor};
  for (const std::vector<Key>& keys : entries.keys) {
    part.entries.keys.emplace_back(keys.begin() + begin, keys.begin() + end);
  }
  part.entries.counts.assign(entries.counts.begin() + begin, entries.counts.begin() + end);
  for (size_t i = from; i + 1 < to; ++i) {
    part.stops.push_back({stops[i].entries - begin, stops[i].place});
  }
  if (!is_last) part.cursor.place = stops[to - 1].place;
  const uint64_t above = from == 0 ? 0 : stops[from - 1].place.records;
  uint64_t number = cursor.place.records - settled.size() - rows.size();
  for (const std::deque<Row>* const some : {&settled, &rows}) {
    for (Row row : *some) {
      ++number;
      if (number <= above || number > part.cursor.place.records) continue;
      row.entries -= begin;
      part.rows.push_back(row);
    }
  }
  return part;
}

}  // namespace tidecp::ingest
