#include "findings/event_list.h"

#include "base/spill.h"

namespace tidecp::findings {
namespace {

size_t blob_bytes(const Event& event) { return event.finding.summary.size() + event.growth.size(); }

}  // namespace

void EventList::visit_from(uint64_t id, absl::FunctionRef<bool(const Event&)> visit) const {
  for (const Block& block : blocks_) {
    if (block.last < id) continue;
    for (wire::Reader reader(block.kept()); !reader.rest().empty();) {
      const Event event = read_event(reader);
      if (event.number >= id && !visit(event)) return;
    }
  }
  newest_.visit_from(id, visit);
}

std::optional<Event> EventList::find(uint64_t id) const {
  std::optional<Event> found;
  visit_from(id, [&](const Event& event) {
    if (event.number == id) found = event;
    return false;
  });
  return found;
}

std::vector<Event> EventList::all() const {
  std::vector<Event> events;
  visit_from(0, [&](const Event& event) {
    events.push_back(event);
    return true;
  });
  return events;
}

void EventList::push_back(Event event) {
  newest_bytes_ += blob_bytes(event);
  newest_.push_back(std::move(event));
  ++size_;
  if (newest_bytes_ >= spill::kLeastBlockBytes) seal();
}

void EventList::seal() {
  wire::Writer writer;
  Block& block = blocks_.emplace_back();
  for (const Event& event : newest_.all()) {
    write_event(writer, event);
    block.last = event.number;
  }
  newest_ = {};
  newest_bytes_ = 0;
  const Bytes encoded = writer.take();
  const spill::Scope cold(spill::Scope::kCold);
  block.bytes = std::make_shared<const Bytes>(encoded);
  block.all = ColdView(*block.bytes);
}

void EventList::drop_first(size_t count) {
  size_ -= count;
  while (count > 0 && !blocks_.empty()) {
    wire::Reader reader(blocks_.front().kept());
    for (; count > 0 && !reader.rest().empty(); --count) read_event(reader);
    blocks_.front().dropped_bytes = blocks_.front().all.size() - reader.rest().size();
    if (reader.rest().empty()) blocks_.erase(blocks_.begin());
  }
  for (const Event& event : newest_.all() | std::views::take(count))
    newest_bytes_ -= blob_bytes(event);
  newest_.drop_first(count);
}

}  // namespace tidecp::findings
