// How a Matcher deals with a log that is joined to its own copy, with no header between them.

#include <algorithm>

#include "tools/ingest/matcher.h"

namespace tidecp::ingest {

// A log that begins again with no header is matched against its own receipts, and what follows the
// copy gets a chain apart. Flows of one time may truly repeat, so they are doubted only where a run
// ended. Returns nothing if no copy begins at the first held entry.
std::optional<Matcher::Step> Matcher::pass_over_copy(bool complete) {
  const bool is_doubted =
      opening_.is_unique() || (opening_.shows_no_cycle() && opening_.added() == chain_.matched);
  if (!is_doubted || held_.front().follows_header) return {};
  for (size_t i = 0; i < opening_.size(); ++i) {
    if (i == held_.size() && !read(complete)) {
      return log_.ended() ? std::nullopt : std::optional(Step::kNothing);
    }
    if (!opening_.has_at(i, held_[i])) return {};
  }
  const std::string cause = fmt::format(
      "from line {} on it repeats itself from line {}, as a log does that is joined to its copy",
      held_.front().line, chain_start_.line);
  Chain chain = fetch(chain_.name, chain_.rival);
  uint64_t receipted = 0;
  for (const Receipt& receipt : chain.unchecked) receipted += receipt.entries;
  if (receipted < opening_.added()) stop(cause);
  log_.add_fault(cause +
                 ". The copy is not sent; if it holds flows of its own, send it by itself "
                 "under another --sensor");
  Opening original = std::move(opening_);
  enter(std::move(chain));
  original_ = std::move(original);
  return Step::kProgress;
}

// A copy may end inside a batch, where only the entries of its original show the place. Returns
// whether it does, and then has passed over it.
bool Matcher::leave_copy(bool complete) {
  if (!original_) return false;
  read_ahead(cursor_ + kFewEntries, complete);
  size_t end = 0;
  for (; end < held_.size(); ++end) {
    if (!original_->remembers(opening_.added() + end)) return false;
    if (!original_->has_at(opening_.added() + end, held_[end])) break;
  }
  // An edited copy goes on with entries of the original.
  for (size_t i = end; i < std::min(end + kFewEntries, held_.size()); ++i) {
    if (original_->has(held_[i])) return false;
  }
  matched_ += checked_.entries - cursor_ + end;
  cursor_ = end;
  drop_compared();
  checked_ = {};
  chain_.unchecked.clear();
  is_placed_ = false;
  return true;
}

// What follows a copy gets a chain apart, and may be the rest of a log that grew. Stops if an
// earlier state of that log ends in the trial, since it would take those entries for its own.
void Matcher::refuse_end_in_trial() const {
  const bool ends_inside = log_.ended() && checked_.entries < trial_->unchecked.front().entries;
  const bool was_all_sent = chain_.matched > 0 && opening_.added() == chain_.matched;
  if (!ends_inside || !was_all_sent || starts_.openings.contains(trial_->name)) return;
  stop(fmt::format(
      "it may be an older copy: from line {} on it has the first rows of a log that was sent",
      held_.front().line));
}

}  // namespace tidecp::ingest
