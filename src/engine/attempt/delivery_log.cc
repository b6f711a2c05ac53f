#include "engine/attempt/delivery_log.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "base/bytes.h"
#include "base/ranges.h"
#include "env/discard.h"

namespace tidecp::engine {
namespace {

using partition::Placement;

constexpr std::string_view kPrefix = "delivered-";

std::string file_name(uint64_t number) { return fmt::format("{}{}", kPrefix, number); }

// The ranges that changed hands, with their owners in `before`.
std::vector<std::pair<Range, NodeId>> moved_between(const Placement& before,
                                                    const Placement& after) {
  std::vector<std::pair<Range, NodeId>> moved;
  for (size_t was = 0, is = 0; was < before.size();) {
    const Range old = before.range(was);
    const Range now = after.range(is);
    const Range shared{std::max(old.first, now.first), std::min(old.last, now.last)};
    if (before.owner(was) != after.owner(is)) moved.emplace_back(shared, before.owner(was));
    was += old.last == shared.last ? 1 : 0;
    is += now.last == shared.last ? 1 : 0;
  }
  return moved;
}

DeliveryLog::Excerpt excerpt_of(const DeliveryLog::Excerpt& whole,
                                const fragments::NodeSet& receivers) {
  DeliveryLog::Excerpt excerpt{whole.stripes, whole.file};
  double bytes = 1;
  double all_bytes = 1;
  for (const DeliveryLog::Excerpt::Part& part : whole.parts) {
    all_bytes += part.place.size;
    if (!receivers.contains(part.receiver)) continue;
    bytes += part.place.size;
    excerpt.parts.push_back(part);
  }
  excerpt.share = bytes / all_bytes;
  return excerpt;
}

}  // namespace

Bytes DeliveryLog::Excerpt::read() const {
  Bytes all;
  for (const Part& part : parts) {
    const Bytes bytes = file->read(part.place.offset, part.place.size);
    if (checksum(bytes) != part.checksum) throw Error(Code::kCorrupt, "a checksum is wrong");
    all += bytes;
  }
  return all;
}

DeliveryLog::DeliveryLog(Env& env, Policy policy)
    : env_(env), policy_(policy), wake_(env.make_signal()) {}

void DeliveryLog::start() {
  env_.spawn([this] { write_forever(); });
}

void DeliveryLog::add(Round round) {
  uint64_t queued = 0;
  for (const Round& one : queue_) {
    for (const auto& [receiver, bytes] : one.parts) queued += bytes.size();
  }
  if (round.stripes.empty() || queued > policy_.most_queued_bytes) return;
  queue_.push_back(std::move(round));
  wake_->notify();
}

void DeliveryLog::forget_through(ledger::StripeNumber saved) {
  if (std::exchange(saved_, saved) != saved) wake_->notify();
}

void DeliveryLog::write_forever() {
  for (std::optional<ledger::StripeNumber> tidied;;) {
    wake_->wait_until(kNever, [&] { return !queue_.empty() || tidied != saved_; });
    try {
      if (std::exchange(tidied, saved_) != saved_) remove_unused_files();
      if (queue_.empty()) continue;
      Round round = std::move(queue_.front());
      queue_.pop_front();
      write(std::move(round));
    } catch (const Error& error) {
      spdlog::debug("could not keep a delivery: {}", error.what());
      if (file_ || !written_.empty()) tidied.reset();
      written_.clear();
      file_.reset();
    }
  }
}

void DeliveryLog::write(Round round) {
  Disk& disk = env_.disk();
  if (disk.free_bytes() < disk.used_bytes() / 8 + policy_.least_free_bytes) {
    throw Error(Code::kFull, "the disk has little room");
  }
  if (!file_) {
    file_ = disk.open(file_name(++file_number_));
    file_bytes_ = 0;
  }
  Written next{{std::move(round.stripes), file_}, file_number_, round.window_start};
  const bool has_moves = !written_.empty() && placement_.pointer() != round.placement.pointer();
  Bytes all;
  env_.unlocked([&] {
    if (has_moves) next.moved = moved_between(*placement_, *round.placement);
    for (const auto& [receiver, bytes] : round.parts) {
      next.whole.parts.push_back(
          {receiver, {file_bytes_ + all.size(), bytes.size()}, checksum(bytes)});
      all += bytes;
    }
  });
  file_->write(file_bytes_, all);
  file_bytes_ += all.size();

  // A new attempt delivers again what was not published, in other rounds.
  const ledger::StripeNumber first = next.whole.stripes.begin()->first;
  for (Written& earlier : written_ | std::views::reverse) {
    auto& stripes = earlier.whole.stripes;
    if (!stripes.empty() && stripes.rbegin()->first < first) break;
    stripes.clear();
  }
  written_.push_back(std::move(next));
  placement_ = round.placement;
  // The sync only takes the file out of the page cache, which counts against the memory limit.
  if (file_bytes_ >= policy_.file_bytes) std::exchange(file_, {})->sync();
}

void DeliveryLog::remove_unused_files() {
  const auto is_useless = [this](const Written& one) {
    return one.whole.stripes.empty() || one.whole.stripes.begin()->first <= saved_;
  };
  while (!written_.empty() && is_useless(written_.front())) written_.pop_front();
  if (written_.empty()) file_.reset();
  std::set<std::string> used;
  for (const Written& one : written_) used.insert(file_name(one.file_number));
  for (const std::string& name : env_.disk().list()) {
    if (name.starts_with(kPrefix) && !used.contains(name)) discard(env_.disk(), name);
  }
}

std::vector<DeliveryLog::Excerpt> DeliveryLog::find(const ledger::Catalog& catalog,
                                                    ledger::StripeNumber after,
                                                    ledger::StripeNumber through,
                                                    std::span<const Range> ranges,
                                                    std::optional<Key> window_start) const {
  if (written_.empty()) return {};
  fragments::NodeSet receivers;
  for (const Range range : ranges) {
    for (auto [tile, end] = placement_->tiles_in(range); tile < end; ++tile) {
      receivers.insert(placement_->owner(tile));
    }
  }
  const auto is_wanted = [&](const auto& stripe) {
    const auto [number, id] = stripe;
    return after < number && number <= through && catalog.stripe(number).receipt.id == id;
  };
  std::vector<Excerpt> excerpts;
  for (const Written& one : written_ | std::views::reverse) {
    if (!one.whole.stripes.empty() && one.window_start <= window_start &&
        std::ranges::all_of(one.whole.stripes, is_wanted)) {
      excerpts.push_back(excerpt_of(one.whole, receivers));
    }
    for (const auto& [range, owner] : one.moved) {
      if (!overlapping(ranges, range).empty()) receivers.insert(owner);
    }
  }
  return excerpts;
}

}  // namespace tidecp::engine
