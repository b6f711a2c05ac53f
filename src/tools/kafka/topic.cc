#include "tools/kafka/topic.h"

#include "base/bytes.h"
#include "flows/number.h"

namespace tidecp::kafka {
namespace {

std::map<int32_t, ingest::Slot> slots_of(const Source& source, const Run& run) {
  const std::string prefix = feed_name(source.sensor, source.topic) + ":";
  std::map<int32_t, ingest::Slot> slots;
  for (ingest::Slot& slot : run.destination.cursors(prefix).slots) {
    const auto number = flows::parse_number<int32_t>(slot.producer.substr(prefix.size()));
    if (number) slots[*number] = std::move(slot);
  }
  return slots;
}

}  // namespace

std::string feed_name(std::string_view sensor, std::string_view topic) {
  constexpr size_t kLongest = 100;  // A producer's name must hold it, a hash and a partition.
  const std::string name = fmt::format("{}/{}", sensor, topic);
  return name.size() <= kLongest ? name
                                 : fmt::format("{:.{}}{:016x}", name, kLongest, checksum(name));
}

std::map<int32_t, Cursor> stored_cursors(const Source& source, const Run& run) {
  std::map<int32_t, Cursor> cursors;
  for (const auto& [number, slot] : slots_of(source, run))
    cursors[number] = Cursor::decode(slot.cursor);
  return cursors;
}

Cursor first_cursor(const Source& source, const Run& run, Client& client, int32_t partition) {
  Bearings bearings{.first_partitions = std::max(client.partitions(), partition + 1),
                    .has_flows = false};
  for (const auto& [number, cursor] : stored_cursors(source, run)) {
    bearings.first_partitions =
        std::min(bearings.first_partitions, cursor.bearings.first_partitions);
  }
  if (partition < bearings.first_partitions)
    bearings.needed = Fetcher(client, partition).range().begin;
  return {.last = {.offset = -1}, .bearings = bearings};
}

void meet_lost_partitions(const Source& source, const Run& run, int32_t partitions,
                          const Trail::OnGap& on_gap) {
  for (const auto& [number, slot] : slots_of(source, run)) {
    Cursor cursor = Cursor::decode(slot.cursor);
    if (number < partitions || cursor.needed() == 0) continue;
    on_gap(fmt::format("partition {} was read, and is gone: the topic was made anew", number));
    cursor.go_back_to(0, 0, {});
    run.destination.put(slot, cursor.encode(), {}, {}, /*can_split=*/false);
  }
}

}  // namespace tidecp::kafka
