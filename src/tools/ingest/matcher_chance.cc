// How a Matcher tells a log that was sent from one that has a few of its flows by chance.

#include <algorithm>
#include <ranges>

#include "tools/ingest/matcher.h"

namespace tidecp::ingest {
namespace {

// How many entries an edit may have put in, for the copy still to be known as edited.
constexpr size_t kMaxInsertedEntries = 1 << 14;

// How many entries are read to tell whether other flags would give the second one that was sent.
constexpr size_t kOtherReadingEntries = 300;

// A log with a batch of this size is too long to share its first second with the next log. So where
// its second entry comes within a few rows of its first, rows were put in between.
constexpr size_t kLongBatchEntries = 64;
constexpr size_t kFewEntries = 16;

// A sum can be searched for this many terms too many.
constexpr size_t kPutInEntries = 2;

bool has_whole_minutes(const std::deque<Entry>& entries) {
  return std::ranges::all_of(entries, [](const Entry& it) { return it.seconds % 60 == 0; });
}

// The receipts from `first` on as one, up to where they have too many entries to match by chance.
Receipt merged(const std::deque<Receipt>& receipts, size_t first) {
  Receipt sum;
  for (size_t i = first; i < receipts.size() && sum.entries < Pieces::kOpeningEntries; ++i) {
    sum.entries += receipts[i].entries;
    sum.digest += receipts[i].digest;
  }
  return sum;
}

// As a receipt for the first `size` of them has it. Lines that differ may give the same.
uint64_t digest_of(const auto& entries, size_t size) {
  uint64_t digest = 0;
  for (const Entry& entry : entries | std::views::take(size)) digest += entry.digest;
  return digest;
}

bool holds_run(const std::deque<Entry>& entries, const Receipt& receipt) {
  uint64_t digest = 0;
  for (size_t i = 0; i < entries.size(); ++i) {
    digest += entries[i].digest;
    if (i >= receipt.entries) digest -= entries[i - receipt.entries].digest;
    if (i + 1 >= receipt.entries && digest == receipt.digest) return true;
  }
  return false;
}

// Whether the entries from `first` on are the batch, with at most kPutInEntries more among them.
bool nearly_holds_run(const std::deque<Entry>& entries, size_t first, const Receipt& receipt) {
  absl::flat_hash_set<uint64_t> digests = {0};
  uint64_t excess = -receipt.digest;
  const size_t end = std::min(entries.size(), first + receipt.entries + kPutInEntries);
  for (size_t i = first; i < end; ++i) {
    digests.insert(entries[i].digest);
    excess += entries[i].digest;
  }
  return std::ranges::any_of(digests, [&](uint64_t it) { return digests.contains(excess - it); });
}

}  // namespace

void Matcher::drop_trial() {
  if (trial_->name != chain_.name) repeated_.try_emplace(trial_->name, std::move(fetched_));
  trial_.reset();
  cursor_ = 0;
  checked_ = {};
  is_placed_ = true;
}

// The chain's first entry has come again, and may begin a rival that is joined to it. Logs repeat
// their busy flows, so a short rival proves nothing. Returns whether one from `from` on is tried.
bool Matcher::try_own_rival(size_t from) {
  if (!own_rivals_) {
    own_rivals_.emplace();
    for (size_t number = 0;; ++number) {
      if (number == chain_.rival) continue;
      Chain rival = fetch(chain_.name, number);
      if (rival.unchecked.empty()) break;
      if (merged(rival.unchecked, 0).entries < Pieces::kOpeningEntries) continue;
      own_rivals_->push_back(std::move(rival));
    }
  }
  const auto next = std::ranges::lower_bound(*own_rivals_, from, {}, &Chain::rival);
  if (next == own_rivals_->end()) return false;
  trial_ = *next;
  cursor_ = 0;
  checked_ = {};
  return true;
}

// A receipt has a flow's time bin, but not its second. Returns whether the first `size` held
// entries have the cells that files at hand begin with, and the times of none of those.
bool Matcher::has_other_times(size_t size) const {
  const auto ours = held_ | std::views::take(size);
  bool is_at_hand = false;
  for (const auto* const files : {&starts_.openings, &starts_.few}) {
    const auto [first, last] = files->equal_range(held_.front().name);
    for (const auto& [name, file] : std::ranges::subrange(first, last)) {
      if (file.size() < size || digest_of(file, size) != digest_of(ours, size)) continue;
      if (std::ranges::is_permutation(ours, file | std::views::take(size), {}, &Entry::seconds,
                                      &Entry::seconds)) {
        return false;
      }
      is_at_hand = true;
    }
  }
  return is_at_hand;
}

// A short log that was sent in several runs is accepted before its last receipt, so this also looks
// at the entries that its later receipts would match.
bool Matcher::trial_has_other_times(bool complete) {
  if (trial_->entries >= Pieces::kOpeningEntries) return false;
  for (size_t size = cursor_; !has_other_times(size); ++size) {
    if (size >= trial_->entries || (size == held_.size() && !read(complete))) return false;
  }
  return true;
}

// All the trial's receipts match. But a few flows of one second stand for a whole log only if it
// has no more. Returns whether it is of the same rotation, and came later or follows rows that no
// other log has, or whether its file has other times, or other flows than follow here.
bool Matcher::trial_goes_on_otherwise(bool complete) {
  if (trial_->matched >= Pieces::kOpeningEntries) return false;
  if (has_other_times(cursor_)) return true;
  if (!is_of_one_second(cursor_)) return false;
  const uint64_t digest = digest_of(held_, cursor_);
  if (log_.precedes(held_.front().name + digest)) return true;
  // A short file is taken for new in some joins. That is no sign that the parts below it are new.
  const auto is_all_that_is_new = [&](const auto& it) {
    uint64_t names = 0;
    for (const Entry& entry : it.second.entries) names += entry.name;
    return names == new_names_;
  };
  const auto [first_short, last_short] = starts_.shorts.equal_range(held_.front().name);
  for (const auto& [name, other] : std::ranges::subrange(first_short, last_short)) {
    if (follows_new_ && other.origin.log == log_.origin().log && other.entries.size() == cursor_ &&
        digest_of(other.entries, cursor_) == digest &&
        std::ranges::none_of(starts_.shorts, is_all_that_is_new)) {
      return true;
    }
  }
  bool parts = false;
  const auto [first, last] = starts_.openings.equal_range(trial_->name);
  for (const auto& [name, opening] : std::ranges::subrange(first, last)) {
    size_t agreeing = 0;
    while (agreeing < opening.size() && (agreeing < held_.size() || read(complete)) &&
           held_[agreeing].name == opening[agreeing].name) {
      ++agreeing;
    }
    if (agreeing < cursor_) {  // That of a rival, unless only its lines differ.
      parts |= opening.size() > cursor_ && digest_of(opening, cursor_) == digest;
      continue;
    }
    if (agreeing == opening.size() || !is_of_one_second(agreeing)) return false;
    parts = true;
  }
  return parts;
}

// The longest short file that the trial has matched, unless a longer log matches too. Of several
// copies it is the oldest.
const ShortLog* Matcher::short_log_of_trial() const {
  const ShortLog* found = nullptr;
  const auto [first, last] = starts_.shorts.equal_range(held_.front().name);
  for (const auto& [name, other] : std::ranges::subrange(first, last)) {
    const size_t size = other.entries.size();
    if (size > cursor_ || digest_of(held_, size) != digest_of(other.entries, size)) continue;
    if (found == nullptr || std::pair(size, found->origin.written) >
                                std::pair(found->entries.size(), other.origin.written)) {
      found = &other;
    }
  }
  if (found == nullptr) return nullptr;
  const auto [first_log, last_log] = starts_.openings.equal_range(held_.front().name);
  for (const auto& [name, opening] : std::ranges::subrange(first_log, last_log)) {
    const auto start = std::span(opening).first(std::min(opening.size(), cursor_));
    if (opening.size() > found->entries.size() && begins_with(held_, start) &&
        (start.size() > found->entries.size() || !trial_->unchecked.empty())) {
      return nullptr;
    }
  }
  return found;
}

// Whether the entries above the held ones are new, or are the log's first and no other file's.
bool Matcher::follows_own_rows() const {
  if (follows_new_ || chains_ > 1) return follows_new_;
  const size_t size = std::min(chain_.matched, Pieces::kOpeningEntries);
  const auto [first, last] = starts_.openings.equal_range(chain_.name);
  const auto files = std::count_if(first, last, [&](auto& it) { return it.second.size() == size; });
  return files <= (size == Pieces::kOpeningEntries ? 1 : 0);  // This file counts, if that is full.
}

// The trial is being taken for a joined log. If that is a few flows of one second, below the log's
// own rows, it may be chance all the same. The file then fails if it goes on with rows of its own,
// or ends there and is older than that log.
void Matcher::doubt_short_trial() {
  doubted_.reset();
  if (!follows_own_rows()) return;
  const ShortLog* const file = short_log_of_trial();
  const bool is_whole = trial_->unchecked.empty();
  if (file == nullptr && !(follows_new_ && is_whole && cursor_ < Pieces::kOpeningEntries &&
                           is_of_one_second(cursor_))) {
    return;
  }
  const size_t size = file != nullptr ? file->entries.size() : cursor_;
  const Origin& origin = log_.origin();
  doubted_ = {held_.front().line, held_[size - 1].line,
              file != nullptr && !origin.log.empty() && origin.written < file->origin.written};
  // An earlier run has put the rows that follow on the short log's chain.
  if (!is_whole || size < cursor_) report_doubt();
}

void Matcher::report_doubt() {
  if (!doubted_ || is_scout_) return;
  const Doubt doubt = *std::exchange(doubted_, std::nullopt);
  log_.add_fault(fmt::format(
      "from line {} to line {} it equals all of a short log that was sent, so those rows are not "
      "sent again. If that log is not joined here, send them under another --sensor than {}",
      doubt.first_line, doubt.last_line, sensor_));
}

// Whether the entries that matched are a few of one second, which no file has alone, and a file at
// hand goes on from them as the chain does.
bool Matcher::parts_from_another_file() const {
  const size_t size = chain_.matched;
  if (chains_ > 1 || size >= Pieces::kOpeningEntries) return false;
  bool parts = false;
  const auto [first, last] = starts_.openings.equal_range(chain_.name);
  for (const auto& [name, opening] : std::ranges::subrange(first, last)) {
    if (opening.size() == size) return false;
    parts |= opening.size() > size && opening[size - 1].seconds == opening.front().seconds &&
             opening[size].digest == chain_.unchecked.front().digest;
  }
  return parts;
}

void Matcher::refuse_parting(uint64_t line) const {
  stop(fmt::format(
      "above line {} it has the flows that another of these logs begins with, which may be chance",
      line));
}

bool Matcher::is_of_one_second(size_t entries) const {
  return std::all_of(held_.begin(), held_.begin() + entries,
                     [&](const Entry& entry) { return entry.seconds == held_.front().seconds; });
}

// Equal flows in one second are common, so one entry that equals another log's first is no sign of
// that log, and neither are two in a log that repeats them. If the trial was not chance, it becomes
// the chain.
bool Matcher::trial_was_chance(bool complete) {
  const uint64_t name = trial_->name;
  if (name == chain_.name) {
    if (!try_own_rival(trial_->rival + 1)) drop_trial();
    return true;
  }
  const bool lone_entry_differs = trial_->unchecked.front().entries == 1 && trial_->matched < 2;
  if (lone_entry_differs && cursor_ > 1 && trial_->matched == 1 && !is_scout_) {
    refuse_other_reading(*trial_, held_.front(), 1, complete);
  }
  if (lone_entry_differs && (cursor_ > 1 || trial_->matched == 0) && !repeated_.contains(name)) {
    // A rival that shows only its first entry so far tells nothing.
    if (Chain rival = fetch(name, trial_->rival + 1); rival.next_seq > 1) {
      trial_ = std::move(rival);
      cursor_ = 0;
      checked_ = {};
      return true;
    }
  }
  if (cursor_ == 1 || lone_entry_differs || repeated_.contains(name) || is_repeat_in_one_second() ||
      std::ranges::count(held_, held_.front().name, &Entry::name) > 1) {
    drop_trial();
    return true;
  }
  accept_trial();
  for (uint64_t i = 0; i < chain_.matched; ++i, --cursor_) pop_held();
  return false;
}

// Whether the entries that agree with the trial are all of one second, and then the log ends or is
// seen to part from the trial's. A host repeats some flows in the second of a rotation.
bool Matcher::is_repeat_in_one_second() const {
  size_t agreeing = cursor_;
  const auto [first, last] = starts_.openings.equal_range(trial_->name);
  size_t longest = 0;
  bool parts = first != last;
  for (auto it = first; it != last; ++it) {
    const std::vector<Entry>& opening = it->second;
    const auto [ours, theirs] =
        std::ranges::mismatch(held_, opening, {}, &Entry::name, &Entry::name);
    parts &= ours != held_.end() && theirs != opening.end();
    longest = std::max<size_t>(longest, theirs - opening.begin());
  }
  if (parts) {
    agreeing = longest;
  } else if (checked_.entries >= trial_->unchecked.front().entries ||
             cursor_ > Pieces::kOpeningEntries) {
    return false;
  }
  return is_of_one_second(agreeing);
}

// The chain's first entry is `first`, and its second is not held_[second]. Stops if this is its log
// all the same, with rows put in or left out.
void Matcher::refuse_other_reading(const Chain& chain, const Entry& first, size_t second,
                                   bool complete) {
  const uint64_t digest = chain.unchecked.front().digest;
  if (!log_.is_pipe() || second == 0) read_ahead(second + kOtherReadingEntries, complete);
  refuse_other_successor(first, digest);

  const auto is_long = [](const Receipt& it) { return it.entries >= kLongBatchEntries; };
  if (first.seconds == 0 || placed_ > kFewEntries ||
      std::ranges::none_of(chain.unchecked, is_long)) {
    return;
  }
  const auto few = held_ | std::views::drop(second) | std::views::take(kFewEntries);
  const auto found = std::ranges::find(few, digest, &Entry::digest);
  if (found == few.end()) return;
  // Logs whose times are cut to the minute do share their first, so the next ones must match too.
  const size_t next = second + (found - few.begin()) + 1;
  if (has_whole_minutes(held_)) {
    const Receipt receipt = merged(chain.unchecked, 1);
    const size_t wanted = std::min(receipt.entries, kMaxHeldEntries) + next + kPutInEntries;
    if (!log_.is_pipe()) read_ahead(wanted, complete);
    if (!nearly_holds_run(held_, next, receipt)) return;
  }
  stop(fmt::format("it is an edited copy of a log that was sent: line {} is put in",
                   held_[second].line));
}

// Stops if another reading of the log has an entry with this digest just after `entry`.
void Matcher::refuse_other_successor(const Entry& entry, uint64_t digest) const {
  if (std::ranges::count(log_.other_successors(entry), digest) > 0) {
    stop("it was sent by an earlier release or with other flags, which leave out other rows");
  }
}

// If only the first entry is alike, or only its cell, this is a log apart, and that entry counts in
// it too.
bool Matcher::start_was_chance(bool complete) {
  if (rival_ > 0 || chain_.matched > 1 || chain_.unchecked.front().entries != 1) return false;
  if (chain_.matched == 0) {
    const uint64_t digest = chain_.unchecked.front().digest;
    if ((chain_.rival == 0 && !log_.may_differ_in_count(held_.front(), digest)) ||
        !held_.front().is_whole || resumes_later(complete)) {
      return false;
    }
    enter(fetch(chain_.name, chain_.rival + 1));
    return true;
  }
  if (!held_.front().is_whole || held_.front().follows_header) return false;
  if (resumes_later(complete)) return false;
  refuse_other_reading(chain_, start_.entry, 0, complete);
  held_.push_front(start_.entry);
  --matched_;
  enter(fetch(chain_.name, chain_.rival + 1));
  return true;
}

// Whether one of the batches that the chain has next is further on in the log.
bool Matcher::resumes_later(bool complete) {
  const size_t receipts = std::min(chain_.unchecked.size(), kLoneEntries + 1);
  for (size_t i = 0; i < receipts; ++i) {
    const Receipt& receipt = chain_.unchecked[i];
    // One equal entry may be chance, so it counts only if there is nothing larger to look for.
    if (receipt.entries == 1 && chain_.unchecked[receipts - 1].entries > 1) continue;
    const size_t wanted = std::min(receipt.entries, kMaxHeldEntries) + kMaxInsertedEntries;
    read_ahead(wanted, complete);
    // Files of one time that begin alike share their busy flows too. Their first batches are small
    // if they waited for other files.
    if (receipt.entries < Pieces::kOpeningEntries && chain_.matched <= 1 &&
        starts_.openings.count(chain_.name) > 1 && has_whole_minutes(held_)) {
      continue;
    }
    if (holds_run(held_, receipt)) return true;
  }
  return false;
}

}  // namespace tidecp::ingest
