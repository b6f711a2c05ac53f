#include "tools/ingest/send/cursor.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/key.h"
#include "base/wire.h"

namespace tidecp::ingest {
namespace {

constexpr uint32_t kFormat = 1;
constexpr size_t kMaxBytes = 768;  // The cluster takes 1,024 characters.
constexpr size_t kLaterFieldsBytes = 16;

uint64_t chained(uint64_t above, uint64_t record) { return hash(Key{above, record}); }

}  // namespace

size_t Opening::distinct() const {
  size_t count = 0;
  for (auto mark = marks.begin(); mark != marks.end(); ++mark) {
    count += std::find(marks.begin(), mark, *mark) == mark;
  }
  return count;
}

bool Opening::agrees_with(const Opening& other) const {
  const auto [own, others] = std::ranges::mismatch(marks, other.marks);
  return own == marks.end() || others == other.marks.end();
}

size_t Opening::shared_with(Records records) const {
  return std::ranges::mismatch(marks, within_log(records, size()), {}, {}, &Record::mark).in1 -
         marks.begin();
}

void Place::add(const Record& record) {
  ++records;
  cut = record.cut();
  hash = chained(hash, record.may_lack_fields ? record.hash_if(cut) : record.hash);
  digest += record.digest;
}

bool Place::reaches(const Place& target, const Record& next) const {
  return records + 1 == target.records && chained(hash, next.hash_if(target.cut)) == target.hash;
}

Extent Extent::of(const parsers::Reader& reader) {
  const parsers::Span& span = reader.connections().span();
  if (span.is_empty()) return {};
  return {span.name(), reader.connections().follows(), span.first(), span.last(), span.last_end(),
          false,       reader.past()->prelude()};
}

void Cursor::add(const Record& record) {
  if (place.records == opening.size() && !opening.is_full()) opening.marks.push_back(record.mark());
  if (record.has_firm_flow() && first_flows.size() < Opening::kVaried)
    first_flows.marks.push_back(record.mark());
  place.add(record);
}

size_t Cursor::shared_with(Records records) const {
  size_t shared = 0;
  for (const Record& record : records.first(std::min(records.size(), opening.size()))) {
    const uint32_t cut = shared + 1 == place.records ? place.cut : 0;
    const bool is_same = cut == Record::kCutAnywhere
                             ? shared > 0 || record.mark() == opening.marks[0]
                             : static_cast<uint32_t>(record.hash_if(cut)) == opening.marks[shared];
    if (!is_same) break;
    ++shared;
  }
  return shared;
}

std::string Cursor::encode() const {
  Cursor kept = *this;
  kept.trail.cut(place.records);
  for (;;) {
    wire::Writer writer;
    writer.put(kFormat);
    writer.put(kept);
    if (writer.size() <= kMaxBytes || kept.trail.landmarks.empty()) {
      return absl::WebSafeBase64Escape(writer.take());
    }
    kept.trail.thin();
  }
}

Cursor Cursor::decode(std::string_view text) {
  Bytes bytes;
  if (!absl::WebSafeBase64Unescape(Bytes(text), &bytes)) {
    throw Error(Code::kCorrupt, "another program has stored a cursor under this sensor's name");
  }
  bytes.append(kLaterFieldsBytes, 0);  // A cursor of release 0.6.0 ends before its extent.
  wire::Reader reader(bytes);
  reader.format("the cursor of this log", kFormat, kFormat);
  Cursor cursor = reader.get<Cursor>();
  if (cursor.opening.marks.empty() || cursor.opening.size() > cursor.place.records) {
    throw Error(Code::kCorrupt, "the cursor of this log is malformed");
  }
  return cursor;
}

uint32_t reading_of(std::string_view flags, std::string_view header) {
  return checksum(header, checksum(flags));
}

}  // namespace tidecp::ingest
