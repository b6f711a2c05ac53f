#include "cluster/ledger/formats/formats.h"

#include "cluster/ledger/formats/format3.h"
#include "cluster/ledger/formats/format5.h"

namespace tidecp::ledger {
namespace {

constexpr uint32_t kOldestFormat = 2;

// From level 6 on, a format has the number of its level, and only adds records and books.
constexpr uint32_t kFormat = kLevel9;

uint32_t level_of(const Record& record) {
  static const size_t last_of_level7 = Record(Imprint{}).index();
  static const size_t last_of_level8 = Record(EndSession{}).index();
  if (record.index() > last_of_level8) return kLevel9;
  const auto* grant = std::get_if<Grant>(&record);
  const bool is_new = record.index() > last_of_level7 || (grant && grant->token.is_limited());
  return is_new ? kLevel8 : kLevel7;
}

// A section is the book's name and version, the size of its encoding in eight bytes, and that.
class SectionWriter {
 public:
  SectionWriter(uint32_t level, size_t expected_bytes)
      : level_(std::clamp(level, kLevel6, kFormat)) {
    writer_.reserve(expected_bytes);
    writer_.put(level_);
  }

  template <Book T>
  void add(const T& book) {
    if (T::kSection.level > level_) return;
    writer_.put(std::string(T::kSection.name));
    writer_.put(T::kSection.version);
    const uint64_t unknown = 0;
    writer_.raw(&unknown, sizeof unknown);
    const size_t start = writer_.size();
    writer_.put(book);
    sizes_.emplace_back(start, writer_.size() - start);
  }

  Bytes take() {
    Bytes bytes = writer_.take();
    for (const auto& [start, size] : sizes_) {
      std::memcpy(&bytes[start - sizeof size], &size, sizeof size);
    }
    return bytes;
  }

 private:
  uint32_t level_;
  wire::Writer writer_;
  std::vector<std::pair<size_t, uint64_t>> sizes_;  // By where each section's book starts.
};

template <Book T>
T read_book(wire::Reader& reader) {
  const uint32_t version = reader.format(T::kSection.name, 1, T::kSection.version);
  uint64_t size = 0;
  reader.raw(sizeof size).copy(reinterpret_cast<char*>(&size), sizeof size);
  const BytesView bytes = reader.raw(size);
  if constexpr (T::kSection.version > 1) {
    if (version < T::kSection.version) return T::read_older(version, bytes);
  }
  return wire::decode<T>(bytes);
}

// A book that is newer than the snapshot stays empty.
State read_sections(wire::Reader& reader) {
  State state;
  while (!reader.rest().empty()) {
    const auto name = reader.get<std::string>();
    bool is_known = false;
    boost::pfr::for_each_field(state, [&]<Book T>(T& book) {
      if (name != T::kSection.name) return;
      book = read_book<T>(reader);
      is_known = true;
    });
    if (!is_known) throw Error(Code::kCorrupt, "this release has no book called {:.40}", name);
  }
  if (state.roster.protocol() < kLevel6) state.findings.restore_old();
  return state;
}

}  // namespace

Bytes encode_record(const Record& record, uint32_t level) {
  const uint32_t format = std::clamp(level, kLevel7, kFormat);
  if (format < level_of(record))
    throw Error(Code::kUnavailable, "this needs every node to be upgraded first");
  wire::Writer writer;
  writer.put(format);
  writer.put(record);
  return writer.take();
}

Bytes encode_snapshot(const State& state) { return begin_snapshot(state, 0)(); }

std::function<Bytes()> begin_snapshot(const State& state, size_t expected_bytes) {
  SectionWriter sections(state.roster.protocol(), expected_bytes);
  boost::pfr::for_each_field(state, [&]<Book T>(const T& book) {
    if constexpr (!std::is_same_v<T, CursorBook>) sections.add(book);
  });
  return [sections = std::move(sections), cursors = state.cursors]() mutable {
    sections.add(cursors);
    return sections.take();
  };
}

Record decode_record(BytesView bytes) {
  wire::Reader reader(bytes);
  const uint32_t format = reader.format("a record", kOldestFormat, kFormat);
  if (format >= kLevel6) return wire::decode<Record>(reader.rest());
  return from_format5(format > 3 ? wire::decode<format5::Record>(reader.rest())
                                 : format5::read_earlier_record(format, reader.rest()));
}

State decode_snapshot(BytesView bytes) {
  wire::Reader reader(bytes);
  const uint32_t format = reader.format("a snapshot", kOldestFormat, kFormat);
  State state = format >= kLevel6 ? read_sections(reader)
                : format > 3      ? from_format5(wire::decode<format5::Snapshot>(reader.rest()))
                             : from_format5(format5::read_earlier_snapshot(format, reader.rest()));
  if (const Flaw flaw = state.flaw(); !flaw.empty()) {
    throw Error(Code::kCorrupt, "a snapshot breaks the rule that {}", flaw);
  }
  return state;
}

}  // namespace tidecp::ledger
