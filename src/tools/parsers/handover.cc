#include "tools/parsers/handover.h"

#include <algorithm>
#include <utility>

namespace tidecp::parsers {
namespace {

struct StoredConnection {
  uint64_t ends = 0;
  uint64_t later = 0;  // Its start, from that of the one before.
  uint32_t milliseconds = 0;
  uint32_t bytes = 0;
  uint16_t text = 0;
  uint32_t age = 0;
  uint32_t id = 0;
  uint16_t observer = 0;
  uint16_t unended = 0;
  uint8_t flags = 0;
  uint8_t cut_gap = 0;
  uint16_t bits = 0;  // The phase, and above it those of pack_bits().
};

uint16_t pack_bits(const Connection& it) {
  unsigned bits = 0;
  for (const bool bit :
       {it.is_said_open, it.has_only_reports, it.has_reports, it.was_reported_again, it.was_built,
        it.has_only_replies, it.is_unsure, it.is_doubted, it.was_answered, it.had_flags, it.had_syn,
        it.is_tcp, it.client_is_first, it.was_cut}) {
    bits = bits << 1 | unsigned{bit};
  }
  return bits << 2 | static_cast<unsigned>(it.phase);
}

Connection unpack(const StoredConnection& stored, int64_t start) {
  const auto bit = [&](int number) { return (stored.bits >> (2 + number) & 1) != 0; };
  return {.start = start,
          .milliseconds = stored.milliseconds,
          .bytes = stored.bytes,
          .id = stored.id,
          .observer = stored.observer,
          .flags = stored.flags,
          .phase = static_cast<Phase>(stored.bits & 3),
          .was_cut = bit(0),
          .client_is_first = bit(1),
          .is_tcp = bit(2),
          .had_syn = bit(3),
          .had_flags = bit(4),
          .was_answered = bit(5),
          .is_doubted = bit(6),
          .is_unsure = bit(7),
          .has_only_replies = bit(8),
          .has_reports = bit(11),
          .has_only_reports = bit(12),
          .was_built = bit(9),
          .was_reported_again = bit(10),
          .is_said_open = bit(13),
          .cut_gap = stored.cut_gap,
          .unended = stored.unended,
          .age = stored.age,
          .text = stored.text};
}

struct StoredPrelude {
  struct Gap {
    int64_t from = 0;
    int64_t until = 0;
    bool is_outage = false;
  };

  int64_t since = 0;
  uint64_t groups = 0;
  std::optional<bool> has_begins;
  uint32_t last_log = 0;
  std::vector<uint64_t> lasting;
  std::optional<Gap> gap;
  int64_t named_since = 0;
};

}  // namespace

void Handover::Open::write(wire::Writer& writer) const {
  auto sorted = all;
  std::ranges::sort(sorted, {},
                    [](const auto& it) { return std::pair(it.second.start, it.first); });
  writer.varint(sorted.size());
  uint64_t before = 0;
  for (const auto& [ends, it] : sorted) {
    const auto start = static_cast<uint64_t>(it.start);
    writer.put(StoredConnection{ends, start - std::exchange(before, start), it.milliseconds,
                                it.bytes, static_cast<uint16_t>(it.text), it.age, it.id,
                                it.observer, it.unended, it.flags, it.cut_gap, pack_bits(it)});
  }
}

Handover::Open Handover::Open::read(wire::Reader& reader) {
  Open open;
  uint64_t start = 0;
  for (const StoredConnection& stored : reader.get<std::vector<StoredConnection>>()) {
    start += stored.later;
    open.all.emplace_back(stored.ends, unpack(stored, static_cast<int64_t>(start)));
  }
  return open;
}

void Prelude::write(wire::Writer& writer) const {
  writer.put(StoredPrelude{.since = waited_until, .groups = groups, .has_begins = has_begins});
}

Prelude Prelude::read(wire::Reader& reader) {
  const auto stored = reader.get<StoredPrelude>();
  return {stored.groups, stored.has_begins == true, stored.since};
}

}  // namespace tidecp::parsers
