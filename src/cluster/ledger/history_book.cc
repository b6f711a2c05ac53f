#include "cluster/ledger/history_book.h"

#include <algorithm>

#include "cluster/ledger/state.h"

namespace tidecp::ledger {
namespace {

// A longer window takes cells back until the smallest node would use this share of its room.
constexpr uint64_t kWidenedPercentOfRoom = 50;
constexpr uint64_t kBytesPerWidenedCell = 24;

// There is none unless `first` is before `end`.
std::optional<tensor::Times> part_between(tensor::Times times, uint64_t first, uint64_t end) {
  const tensor::Times between{{0, first}, {0, end - 1}};
  if (first >= end || !times.meets(between)) return std::nullopt;
  return shared_times(times, between);
}

// A pack with no files has only components. They outlast their bins' return to the window.
uint64_t end_for(const State& state, const Pack& pack, uint64_t end) {
  return pack.files == 0 && state.roster.protocol() >= kLevel7 ? UINT64_MAX : end;
}

uint64_t end_for(const State& /*state*/, const LateStripe& /*late*/, uint64_t end) { return end; }

// Where a recovery would start the window.
uint64_t committed_window(const State& state) {
  std::optional<Key> start = state.catalog.newest().window_start;
  if (state.latest() != nullptr) start = std::max(start, state.latest()->figures.window_start);
  return start.value_or(Key()).low;
}

bool are_stored(const State& state, std::span<const Pack> packs) {
  return std::ranges::all_of(
      packs, [&](const Pack& pack) { return state.objects.contains(pack.extent.object); });
}

// Visits the stripes whose rows the history needs.
template <class Book, class Visit>
void for_each_stripe(Book& book, Visit visit) {
  for (auto& late : book.parts.late) visit(late.stripe);
  if (!book.filing) return;
  for (auto& late : book.filing->late) visit(late.stripe);
}

}  // namespace

void HistoryBook::apply(const Entry& entry, const BeginFiling& begin) {
  const State& state = entry.state;
  const Catalog& catalog = state.catalog;
  const uint64_t window = committed_window(state);
  // A full cluster files bins that it must still store, even if it has had no history.
  const bool is_early = !begin.by_traffic && state.roster.protocol() >= kLevel7;
  if (!(is_kept(state) || is_early) || begin.attempt != state.work.attempt ||
      begin.through < catalog.saved_through || begin.through > catalog.last() ||
      begin.end <= std::max(window, span ? span->end : 0)) {
    return;
  }
  if (!span) {
    span = {.start = window};
    if (is_early && window != 0) span->traffic_end = window + state.window_seconds();
  }
  span->end = std::max(span->end, window);
  if (begin.by_traffic) apply(entry, EndHistory{begin.end + state.window_seconds()});
  filing = {begin};
  for (StripeNumber number = begin.through + 1; number <= catalog.last(); ++number) {
    const Stripe& stripe = catalog.stripe(number);
    if (const auto times = part_between(stripe.times, span->end, begin.end)) {
      filing->late.push_back({0, *times, number, stripe});
    }
  }
}

void HistoryBook::apply(const Entry& entry, const EndFiling& end) {
  if (!filing || filing->begun != end.begun || !are_stored(entry.state, end.packs)) return;
  span->end = end.begun.end;
  add(end.packs);
  for (const LateStripe& late : filing->late) parts.late.emplace_back(late).serial = next_serial++;
  filing.reset();
}

void HistoryBook::apply(const Entry& entry, const Repack& repack) {
  const auto is_replaced = [&](const auto& part) {
    return std::ranges::binary_search(repack.replaced, part.serial);
  };
  const size_t found = std::ranges::count_if(parts.packs, is_replaced) +
                       std::ranges::count_if(parts.late, is_replaced);
  const bool adds_components =
      span && entry.state.roster.protocol() >= kLevel7 &&
      std::ranges::all_of(repack.packs, [](const Pack& pack) { return pack.files == 0; });
  if ((found == 0 && !adds_components) || found != repack.replaced.size() ||
      !are_stored(entry.state, repack.packs)) {
    return;
  }
  for (const LateStripe& late : parts.late | std::views::filter(is_replaced)) {
    folded.push_back({entry.index, late.stripe.receipt.id});
    folded_through = std::max(folded_through, late.number);
  }
  std::erase_if(parts.packs, is_replaced);
  std::erase_if(parts.late, is_replaced);
  add(repack.packs);
}

void HistoryBook::apply(const Entry& entry, const HoldFolded& hold) {
  holds.erase(hold.node);
  if (hold.as_of && entry.state.roster.find(hold.node) != nullptr) holds[hold.node] = *hold.as_of;
}

void HistoryBook::apply(const Entry& entry, const FreeFolded& free) {
  const uint64_t through = std::min(free.through, unheld_through(entry.state));
  while (!folded.empty() && folded.front().index <= through) folded.pop_front();
}

void HistoryBook::apply(const Entry& /*entry*/, const StopWidening& stop) {
  if (widened_start == stop.start) widened_start.reset();
}

void HistoryBook::apply(const Entry& entry, const EndHistory& end) {
  if (!span) return;
  const State& state = entry.state;
  span->traffic_end =
      std::max(span->traffic_end, state.expiry.approved_end(state, end.traffic_end));
}

void HistoryBook::apply(const Entry& entry, const ModelAll& /*all*/) {
  if (entry.state.retention.bins == 0) widen(entry, /*even_to_all=*/true);
}

uint64_t HistoryBook::unheld_through(const State& state) const {
  uint64_t through = UINT64_MAX;
  for (const auto& [node, as_of] : holds) {
    if (state.is_worker(node)) through = std::min(through, as_of);
  }
  return through;
}

bool HistoryBook::is_kept(const State& state) const {
  const Retention& retention = state.retention;
  return span || (retention.bins != 0 && retention.history_bins > retention.bins);
}

uint64_t HistoryBook::filing_bytes_per_node(const State& state) const {
  if (!is_kept(state)) return 0;
  uint64_t most = 0;
  for (const Saved& saved : state.catalog.checkpoints) {
    if (saved.checkpoint.is_sealed()) most = std::max(most, saved.checkpoint.bytes());
  }
  const size_t voters = std::max<size_t>(state.roster.voters().size(), 1);
  return most / (voters - largest_minority(voters));
}

uint64_t HistoryBook::wanted_start(const State& state) const {
  return span ? start_of(state.seconds_in(state.retention.stored_bins())) : 0;
}

bool HistoryBook::awaits_version(const State& state) const {
  if (!span || state.latest() == nullptr || state.retention.window_is_short) return false;
  const uint64_t window = state.latest()->figures.window_start.value_or(Key()).low;
  return std::min(wanted_start(state), window) > span->start;
}

// Where the newest so many seconds start. None stand for all.
uint64_t HistoryBook::start_of(uint64_t seconds) const {
  return seconds == 0 ? 0 : span->traffic_end - std::min(seconds, span->traffic_end);
}

bool HistoryBook::takes(tensor::Times times) const {
  return span && part_between(times, span->start, span->end);
}

std::optional<HistoryView> HistoryBook::view_of(const Published& version) const {
  if (!version.history_start || version.history_start == version.figures.window_start) {
    return HistoryView();
  }
  if (version.through < folded_through || version.index < cut_at) return std::nullopt;
  HistoryView view =
      parts.within({*version.history_start, key_before(*version.figures.window_start)});
  std::erase_if(view.late, [&](const LateStripe& late) { return late.number > version.through; });
  return view;
}

uint64_t HistoryBook::late_entries() const {
  uint64_t entries = 0;
  for (const LateStripe& late : parts.late) entries += late.stripe.entries;
  return entries;
}

std::vector<fragments::Receipt> HistoryBook::receipts() const {
  std::vector<fragments::Receipt> all;
  for_each_stripe(*this, [&](const Stripe& stripe) { all.push_back(stripe.receipt); });
  return all;
}

void HistoryBook::name_objects(ObjectNames& names) const {
  for (const Pack& pack : parts.packs) names.insert(pack.extent.object);
}

void HistoryBook::note_stripe(StripeNumber number, const Stripe& stripe) {
  if (!span) return;
  if (const auto times = part_between(stripe.times, span->start, span->end)) {
    parts.late.push_back({next_serial++, *times, number, stripe});
  }
  if (const auto times = part_between(stripe.times, span->end, filing ? filing->begun.end : 0)) {
    filing->late.push_back({0, *times, number, stripe});
  }
}

void HistoryBook::note_version(const Entry& entry, std::optional<Key> window_start) {
  const State& state = entry.state;
  const uint64_t window = window_start.value_or(Key()).low;
  if (span && state.latest() != nullptr && window_start < state.latest()->figures.window_start) {
    // The workers have taken those cells back.
    cut_to(entry, std::min(span->start, window), window);
    widened_start.reset();
    cut_at = entry.index;
    if (!window_start && parts.empty() && state.roster.protocol() >= kLevel7) span.reset();
  }
  if (!window_start || !is_kept(state) || state.retention.window_is_short) return;
  if (!span) span = {window, window, window + state.window_seconds()};
  const uint64_t start = std::min(wanted_start(state), window);
  if (start > span->start) cut_at = entry.index;
  cut_to(entry, start, std::max(span->end, window));
  // Retention may have been shortened again before the workers took the cells back.
  if (widened_start) widened_start = std::max(*widened_start, start_of(state.window_seconds()));
  if (widened_start >= window) widened_start.reset();
  const bool is_wanted = keeps_more(state.retention.stored_bins(), state.retention.bins);
  if (span->start == span->end && parts.empty() && !filing && !is_wanted) span.reset();
}

// Hours that come back lose their kept components, which one forgotten flag must not bring about.
void HistoryBook::note_longer_retention(const Entry& entry) { widen(entry, /*even_to_all=*/false); }

void HistoryBook::keep_start(const State& state, uint64_t start) {
  if (wanted_start(state) <= start) return;
  // A longer window still counts back from the traffic's true end.
  if (widened_start) widened_start = std::max(*widened_start, start_of(state.window_seconds()));
  const uint64_t seconds = state.seconds_in(state.retention.stored_bins());
  span->traffic_end = std::min(span->traffic_end, std::max(start, span->start) + seconds);
}

// What was filed ahead of the window lacks the times that the shorter history would have dropped.
void HistoryBook::widen(const Entry& entry, bool even_to_all) {
  if (!span) return;
  const State& state = entry.state;
  cut_to(entry, span->start, std::clamp(committed_window(state), span->start, span->end));

  widened_start.reset();
  const uint64_t seconds = state.window_seconds();
  if ((seconds == 0 && !even_to_all) || !state.has_window()) return;
  const uint64_t first = first_that_fits(state, start_of(seconds));
  if (first < state.latest()->figures.window_start->low) widened_start = first;
}

// The newest packs come back first. The workers may take fewer, since only they can count labels.
uint64_t HistoryBook::first_that_fits(const State& state, uint64_t wanted) const {
  const Sizing& sizing = state.work.sizing;
  if (sizing.least_room_bytes == 0 || state.latest() == nullptr) return wanted;
  const uint64_t room = sizing.least_room_bytes / 100 * kWidenedPercentOfRoom;
  const uint64_t free = room - std::min(room, sizing.its_share_bytes);
  uint64_t cells = free / kBytesPerWidenedCell * state.work.heirs()->size();
  std::vector<Pack> packs = parts.within({.first = {0, wanted}}).packs;
  std::ranges::stable_sort(packs, std::greater(), [](const Pack& pack) { return pack.times.last; });
  for (const Pack& pack : packs) {
    const uint64_t width = state.seconds_in(1);
    if (pack.cells > cells) return (pack.times.last.low / width + 1) * width;
    cells -= pack.cells;
  }
  return wanted;
}

bool HistoryBook::mark_lost(NodeId node, std::span<const fragments::ObjectId> objects) {
  bool any = false;
  for_each_stripe(*this, [&](Stripe& stripe) {
    fragments::Receipt& receipt = stripe.receipt;
    if (!receipt.holders.contains(node) || !std::ranges::binary_search(objects, receipt.id)) return;
    receipt.holders.erase(node);
    stripe.damaged = any = true;
  });
  return any;
}

void HistoryBook::remove_holder(NodeId node) {
  for_each_stripe(*this, [&](Stripe& stripe) { stripe.receipt.holders.erase(node); });
  holds.erase(node);
}

void HistoryBook::add(std::span<const Pack> packs) {
  for (const Pack& pack : packs) {
    const auto times = part_between(pack.times, span->start, span->end);
    if (!times) continue;
    Pack& added = parts.packs.emplace_back(pack);
    added.serial = next_serial++;
    added.times = *times;
  }
}

// What is cut off never counts again, even if the span grows back over its times.
void HistoryBook::cut_to(const Entry& entry, uint64_t start, uint64_t end) {
  const bool shrinks = start > span->start || end < span->end;
  if (end != span->end) filing.reset();
  span->start = start;
  span->end = end;
  if (!shrinks) return;
  const auto left_of = [&](const auto& part) {
    return part_between(part.times, start, end_for(entry.state, part, end));
  };
  const auto is_outside = [&](const auto& part) { return !left_of(part); };
  for (const LateStripe& late : parts.late | std::views::filter(is_outside)) {
    folded.push_back({entry.index, late.stripe.receipt.id});
  }
  const auto cut = [&](auto& list) {
    std::erase_if(list, is_outside);
    for (auto& part : list) {
      const tensor::Times left = *left_of(part);
      if (std::exchange(part.times, left) != left) part.serial = next_serial++;
    }
  };
  cut(parts.packs);
  cut(parts.late);
}

Flaw HistoryBook::flaw(const State& state) const {
  if (!span)
    return parts.empty() && !filing && !widened_start ? "" : "the history's parts have a span";
  if (span->start > span->end) return "the history starts before it ends";
  if (filing && filing->begun.end <= span->end) return "a filing lengthens the history";
  const Published* latest = state.latest();
  if (latest == nullptr || !latest->history_start) return {};
  const bool is_covered = latest->history_start == Key{0, span->start} &&
                          latest->history_start <= latest->figures.window_start &&
                          latest->figures.window_start <= Key{0, span->end};
  return is_covered ? "" : "the history reaches the latest version's window";
}

}  // namespace tidecp::ledger
