#include "findings/book/event_list.h"

#include "base/spill.h"

namespace tidecp::findings {
namespace {

size_t blob_bytes(const Event& event) { return event.finding.summary.size() + event.growth.size(); }

}  // namespace

std::optional<Event> EventList::Cursor::next() {
  while (!rest_.empty() || next_block_ < list_.blocks_.size()) {
    if (rest_.empty()) {
      const Block& block = list_.blocks_[next_block_++];
      if (block.last >= id_) rest_ = block.kept();
      continue;
    }
    wire::Reader reader(rest_);
    Event event = read_event(reader);
    rest_ = reader.rest();
    if (event.number >= id_) return event;
  }
  std::optional<Event> found;
  list_.newest_.visit_from(id_, [&](const Event& event) {
    found = event;
    return false;
  });
  if (found) id_ = found->number + 1;
  return found;
}

void EventList::visit_from(uint64_t id, absl::FunctionRef<bool(const Event&)> visit) const {
  for (Cursor cursor(*this, id); const std::optional event = cursor.next();) {
    if (!visit(*event)) return;
  }
}

std::optional<Event> EventList::find(uint64_t id) const {
  const std::optional event = Cursor(*this, id).next();
  return event && event->number == id ? event : std::nullopt;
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
