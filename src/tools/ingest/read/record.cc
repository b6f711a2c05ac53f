#include "tools/ingest/read/record.h"

#include <algorithm>

#include "base/bytes.h"
#include "tensor/entries/entries.h"

namespace tidecp::ingest {

Record::Record(const parsers::Fingerprint& row)
    : key(row.key), hash(row.hash), text(row.last_field), may_be_half(!row.is_object) {}

uint32_t Record::cut() const {
  if (may_lack_fields) return kCutAnywhere;
  return is_unended && key != hash ? parsers::last_field_of(text).size() + 1 : 0;
}

uint64_t Record::hash_if(uint32_t cut) const {
  if (cut == kCutAnywhere) return 0;
  return cut == 0 || key == hash ? hash
                                 : checksum(parsers::last_field_of(text).substr(0, cut - 1), key);
}

uint64_t name_of(std::span<const Key> cell) {
  uint64_t name = 0;
  for (size_t mode = 0; mode < cell.size(); ++mode) name += tensor::digest_term(mode, cell[mode]);
  return name;
}

Records within_log(Records records, size_t limit) {
  records = records.first(std::min(limit, records.size()));
  if (records.empty()) return records;
  return {records.begin(), std::ranges::find_if(records.subspan(1), &Record::begins_log)};
}

bool spans_times(Records records) {
  uint64_t first = 0;
  return std::ranges::any_of(records, [&](const Record& record) {
    if (first == 0) first = record.seconds;
    return record.seconds != 0 && record.seconds != first;
  });
}

}  // namespace tidecp::ingest
