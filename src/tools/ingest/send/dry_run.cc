#include "tools/ingest/send/dry_run.h"

#include "flows/batch.h"

namespace tidecp::ingest {
namespace {

std::string with_sites(std::string_view csv, bool has_header, const flows::BatchSites& sites) {
  std::string out;
  const auto copy_line = [&](std::string_view last_field) {
    const size_t end = csv.find('\n');
    out.append(csv.substr(0, end)).append(",").append(last_field).append("\n");
    csv.remove_prefix(end + 1);
  };
  if (has_header) copy_line("site");
  for (const uint16_t site : sites.of_entries) copy_line(sites.names[site]);
  return out;
}

}  // namespace

Slots DryRun::cursors(const std::string& prefix, std::optional<Period> period) {
  const std::lock_guard lock(mutex_);
  Slots found{.serial = kept_.size(), .epoch = epoch_};
  for (auto it = kept_.lower_bound(prefix); it != kept_.end() && it->first.starts_with(prefix);
       ++it) {
    const auto& [slot, time, serial] = it->second;
    if (!period ||
        (period->from <= time && time < period->to && serial > period->since.value_or(0))) {
      found.slots.push_back(slot);
    }
  }
  return found;
}

std::optional<std::string> DryRun::quick_epoch() {
  const std::lock_guard lock(mutex_);
  return epoch_;
}

Outside DryRun::put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
                    const tensor::Entries& entries, bool /*can_split*/) {
  const std::lock_guard lock(mutex_);
  auto kept = kept_.find(slot.producer);
  const Slot before = kept == kept_.end() ? Slot() : kept->second.slot;
  if (before.cursor != slot.cursor || before.next_seq != slot.next_seq ||
      (!slot.epoch.empty() && slot.epoch != epoch_)) {
    throw Error(Code::kConflict, "the cursor has moved");
  }
  if (!entries.empty()) sink_(entries);
  if (kept == kept_.end()) {
    kept = kept_.emplace(slot.producer, Kept{{}, time.value_or(0), kept_.size() + 1}).first;
  }
  kept->second.slot = {slot.producer, cursor, slot.next_seq + 1};
  return {};
}

DryRun::Sink printer(const parsers::Options& options) {
  return [&options, is_first = true](const tensor::Entries& entries) mutable {
    std::string csv = flows::encode_csv(options.schema, entries, is_first);
    if (options.site_map) csv = with_sites(csv, is_first, options.site_map->sites_of(entries));
    is_first = false;
    if (std::fwrite(csv.data(), 1, csv.size(), stdout) != csv.size() || std::fflush(stdout) != 0) {
      throw Error(Code::kFull, "cannot print its entries: {}",
                  std::generic_category().message(errno));
    }
  };
}

}  // namespace tidecp::ingest
