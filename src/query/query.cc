#include "query/query.h"

namespace tidecp::query {

// The last field takes no byte unless it is set, since release 0.8.0 would refuse it.
void Query::write(wire::Writer& writer) const {
  writer.put(keys);
  writer.put(times);
  writer.put(boxes);
  writer.put(group_by);
  writer.put(ends.sets);
  if (counts_unsure_cells) writer.put(true);
}

Query Query::read(wire::Reader& reader) {
  return {reader.get<decltype(keys)>(),
          reader.get<tensor::Times>(),
          reader.get<decltype(boxes)>(),
          reader.get<decltype(group_by)>(),
          {reader.get<wire::Added<decltype(Ends::sets)>>().value},
          reader.get<wire::Added<bool>>().value};
}

}  // namespace tidecp::query
