// How a Matcher deals with lines that were cut: by the end of an earlier run, or by a rotation.

#include <algorithm>
#include <ranges>
#include <utility>

#include "tools/ingest/matcher.h"

namespace tidecp::ingest {

// Whether the receipt is that of a run which met the log's end too early: before the requests of
// some replies, which are then those on the last lines, or inside the line of `last`.
bool Matcher::was_cut(const Entry& last, const Receipt& receipt) {
  const std::vector<Entry> forms = log_.cut_forms(last);
  uint64_t digest = checked_.digest;
  const auto ends_inside_line = [&] {
    const auto fits = [&](const Entry& cut) {
      return digest - last.digest + cut.digest == receipt.digest;
    };
    if (std::ranges::none_of(forms, fits)) return false;
    note_(fmt::format("line {} was sent before it was whole, and is not sent again", last.line));
    return true;
  };
  for (const auto& [line, change] : std::views::reverse(overturned_)) {
    if (ends_inside_line()) return true;
    digest += change;
    if (digest != receipt.digest) continue;
    if (log_.may_join_between(last.place(), line)) return true;  // That log has the request.
    note_(
        fmt::format("line {} is not sent, since an earlier run sent its reply in its place", line));
    return true;
  }
  return ends_inside_line();
}

// Whether the next receipt has the entries that were compared, which add up to `digest`, and the
// start of a row that is left out when it is whole. If so, it is done with.
bool Matcher::held_a_cut_row(uint64_t digest) {
  const Receipt& receipt = chain_.unchecked.front();
  const auto fits = [&](const Entry& cut) { return digest + cut.digest == receipt.digest; };
  if (checked_.entries + 1 != receipt.entries ||
      std::ranges::none_of(log_.left_out_forms(), fits)) {
    return false;
  }
  note_(fmt::format("a row above line {} was sent before it was whole", log_.line_number() + 1));
  pass_receipt();
  return true;
}

// The same for rows that are now left for later, and that an earlier run took for finished.
bool Matcher::held_left_rows() {
  Receipt sum = checked_;
  for (const Entry& entry : log_.left()) {
    sum.digest += entry.digest;
    if (++sum.entries == chain_.unchecked.front().entries) break;
  }
  if (sum.digest != chain_.unchecked.front().digest) return false;
  pass_receipt();
  return true;
}

void Matcher::pass_receipt() {
  chain_.matched += chain_.unchecked.front().entries;
  matched_ += checked_.entries;
  chain_.unchecked.pop_front();
  checked_ = {};
}

// Whether all that the chain holds is rows which are left out above `first`. A run sent them when
// the log ended there, so no entry of the log can count twice.
bool Matcher::ends_above(const Chain& chain, const Entry& first) const {
  if (first.own_name || chain.has_gap) return false;
  const std::vector<Entry> rows = log_.left_out_above(first);
  auto row = std::ranges::find(rows, chain.name, &Entry::name);
  for (const Receipt& receipt : chain.unchecked) {
    if (std::cmp_less(rows.end() - row, receipt.entries)) return false;
    uint64_t digest = 0;
    for (uint64_t i = 0; i < receipt.entries; ++i) digest += (row++)->digest;
    if (digest != receipt.digest) return false;
  }
  // A rival has the same first row, and may be this log.
  if (!look_up_(producer_of(sensor_, chain.name, 1)).empty()) return false;
  note_(fmt::format("an earlier run sent rows down to line {} that are now left out. They stay",
                    std::prev(row)->line));
  return true;
}

// The end of a line that rotation split may be a row by itself, and the file that has its start may
// have been deleted. Returns whether the first entry, which begins no chain, is left out as such.
bool Matcher::drop_half_line(bool complete) {
  if (!log_.may_be_half(held_[0]) || !read(complete)) return false;
  // What is left of a time in finer units may be too large. A usual time is never doubted.
  const auto is_usual = [](uint64_t time) { return time >= 1'000'000'000 && time <= UINT32_MAX; };
  const uint64_t first = held_[0].seconds;
  const uint64_t second = held_[1].seconds;
  if (!is_usual(first) && log_.starts_with_time(held_[0]) && is_usual(second) &&
      (first < second / 2 || first > second + second / 4)) {
    note_("line 1: its time has lost digits, as when rotation splits a line");
  } else if (was_sent_from_second_entry(complete)) {
    log_.add_fault(
        "line 1 is not sent. The log was sent without it, so it may be the end of a line that "
        "rotation split. If it is a whole row, put it in a file of its own");
  } else {
    return false;
  }
  held_.pop_front();
  log_.take_back_entry();
  return true;
}

bool Matcher::was_sent_from_second_entry(bool complete) {
  if (!starts_.known.contains(held_[1].name)) return false;
  const Chain chain = fetch(held_[1].name);
  size_t end = 1;
  for (const Receipt& receipt : chain.unchecked | std::views::take(kLoneEntries + 1)) {
    read_ahead(std::min(end + receipt.entries, kMaxHeldEntries), complete);
    if (held_.size() < end + receipt.entries) return end > kLoneEntries || end == 1;
    uint64_t digest = 0;
    for (uint64_t i = 0; i < receipt.entries; ++i) digest += held_[end++].digest;
    if (digest != receipt.digest) return false;
  }
  return !chain.unchecked.empty();
}

}  // namespace tidecp::ingest
