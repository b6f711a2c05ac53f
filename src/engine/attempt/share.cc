#include "engine/attempt/share.h"

namespace tidecp::engine {
namespace {

// Below this size a round's changes are mostly overhead: a run for each tile that they touch.
constexpr size_t kSmallPieces = 4096;

}  // namespace

void ChangeList::push(tensor::Cells changes) {
  if (changes.empty()) return;
  while (!parts_.empty() && parts_.back()->pieces() < kSmallPieces &&
         parts_.back()->pieces() <= 2 * changes.pieces() && changes.pieces() < kSmallPieces) {
    changes = tensor::Cells::concat(std::array{*parts_.back(), changes}).merged();
    parts_.pop_back();
  }
  parts_.push_back(std::make_shared<const tensor::Cells>(std::move(changes)));
}

void ChangeList::append(const ChangeList& later) {
  parts_.insert(parts_.end(), later.parts_.begin(), later.parts_.end());
}

tensor::Cells ChangeList::sum(const ledger::Settings& settings) const {
  if (parts_.empty()) return {settings.schema.modes(), settings.values};
  std::vector<tensor::Cells> parts;
  parts.reserve(parts_.size());
  for (const auto& part : parts_) parts.push_back(*part);
  return tensor::Cells::concat(parts);
}

Share::Share(const ledger::Settings& settings, Atom atom)
    : store(settings.schema.modes(), settings.values, atom),
      model(cp::empty_model({settings.schema.modes(), static_cast<int>(settings.rank)})) {
  store.recut({});
}

std::vector<Range> ranges_of(const partition::Placement& placement, NodeId node) {
  std::vector<Range> ranges;
  for (size_t tile = 0; tile < placement.size(); ++tile) {
    if (placement.owner(tile) == node) ranges.push_back(placement.range(tile));
  }
  return ranges;
}

}  // namespace tidecp::engine
