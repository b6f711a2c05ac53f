#include "findings/book/event.h"

namespace tidecp::findings {

void write_event(wire::Writer& writer, const Event& event, WrittenBlobs* earlier) {
  writer.put(std::array{event.number, event.version});
  writer.put(std::pair(event.type, event.cause));
  write_finding(writer, event.finding, earlier);
  writer.put(event.growth);
}

Event read_event(wire::Reader& reader, ReadBlobs* earlier) {
  const auto [number, version] = reader.get<std::array<uint64_t, 2>>();
  const auto [type, cause] = reader.get<std::pair<Event::Type, Cause>>();
  return {number, type, cause, version, read_finding(reader, earlier), reader.get<Blob>()};
}

}  // namespace tidecp::findings
