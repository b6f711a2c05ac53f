#include "tools/ingest/matcher.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace tidecp::ingest {
namespace {

// How long a pipe may be quiet while entries are read ahead to settle a doubt.
constexpr Duration kPipePatience = 10s;

// A first line that may have been cut short gets a name apart, so that the whole line can later
// find it, and never takes another log's first line for a part of itself.
uint64_t unended(uint64_t name) { return mix(name); }

// Those of the chains that it may begin.
absl::InlinedVector<uint64_t, 4> names_of(const Entry& entry) {
  if (entry.name_alone == 0) return {entry.name, unended(entry.name)};
  return {entry.name, unended(entry.name), entry.name_alone, unended(entry.name_alone)};
}

}  // namespace

Matcher::Matcher(Log& log, const Starts& starts, std::string sensor, size_t rival, LookUp look_up,
                 Note note)
    : log_(log),
      starts_(starts),
      sensor_(std::move(sensor)),
      rival_(rival),
      look_up_(std::move(look_up)),
      note_(std::move(note)),
      watch_(starts.pieces) {}

Matcher::Step Matcher::next(bool complete) {
  if (scout_) return follow_scout(complete);
  const bool is_drained = cursor_ == held_.size() && !read(complete);
  if (chains_ > 0 && !trial_ && chain_.unchecked.empty() && send_scout()) return Step::kProgress;
  if (is_drained) {
    if (log_.ended() && cursor_ > 0 && !trial_ &&
        (held_a_cut_row(checked_.digest) || held_left_rows())) {
      drop_compared();
      return Step::kProgress;
    }
    if (log_.ended() && doubted_ && doubted_->is_older && !trial_) report_doubt();
    const bool ends_unmatched =
        log_.ended() && !log_.is_cut_off() && (cursor_ > 0 || checked_.entries > 0);
    return ends_unmatched ? mismatch(complete) : Step::kNothing;
  }
  if (chains_ == 0) {
    Chain chain = rival_ == 0 ? chain_for(held_[0]) : fetch(held_[0].name, rival_);
    if (chain.unchecked.empty() && drop_half_line(complete)) return Step::kProgress;
    if (chain.unchecked.empty() && refuse_early_array(complete)) return Step::kNothing;
    enter(std::move(chain));
  }
  if (!trial_ && chain_.unchecked.empty()) return place(complete);
  return check(complete) ? Step::kProgress : mismatch(complete);
}

bool Matcher::read(bool complete) {
  const Entry* const entry = log_.next(complete);
  if (entry != nullptr) held_.push_back(*entry);
  return entry != nullptr;
}

void Matcher::read_ahead(size_t entries, bool complete) {
  Time heard = std::chrono::steady_clock::now();
  while (held_.size() < entries) {
    const bool has_read = read(complete);
    if (!log_.is_pipe() && has_read) continue;
    const Time now = std::chrono::steady_clock::now();
    if (has_read) heard = now;
    if (!log_.is_pipe() || log_.ended() || now > heard + kPipePatience) return;
  }
}

Matcher::Chain Matcher::fetch(uint64_t name, size_t rival) {
  Chain chain{name, rival, producer_of(sensor_, name, rival)};
  for (const Receipt& receipt : look_up_(chain.producer)) {
    chain.has_gap = receipt.first != chain.next_seq;
    if (chain.has_gap) break;
    if (receipt.entries > 0) chain.unchecked.push_back(receipt);
    chain.next_seq = receipt.last + 1;
    chain.entries += receipt.entries;
  }
  // Such a chain has nothing to compare, and would pass for one that was never sent.
  if (chain.has_gap && chain.unchecked.empty()) refuse_gap();
  return chain;
}

Matcher::Chain Matcher::chain_for(const Entry& first) {
  Chain chain = fetch(first.name);
  if (!chain.unchecked.empty()) return chain;
  std::vector<Entry> forms = log_.cut_forms(first);
  forms.insert(forms.begin(), first);
  for (const Entry& form : forms) {
    if (starts_.known.contains(unended(form.name))) return fetch(unended(form.name));
  }
  for (const uint64_t name : {first.name_alone, unended(first.name_alone)}) {
    if (first.name_alone == 0 || !starts_.known.contains(name)) continue;
    if (Chain grown = fetch(name); !grown.unchecked.empty()) return grown;
  }
  const bool begins_log = chains_ == 0 || first.follows_header;
  for (const uint64_t name : begins_log ? log_.other_names(first) : std::vector<uint64_t>()) {
    if (name == first.name || !starts_.known.contains(name)) continue;
    if (const Chain other = fetch(name); !other.unchecked.empty() && !ends_above(other, first)) {
      stop("it was sent by an earlier release or with other flags, which gave other entries");
    }
  }
  // Release 0.3.0 did not mark a first line that had no ending. A pending log shows its line whole.
  for (const Entry& form : forms) {
    if (form.name == first.name || !starts_.known.contains(form.name)) continue;
    if (starts_.pending.contains(form.name)) continue;
    const Chain other = fetch(form.name);
    if (other.unchecked.size() == 1 && other.unchecked[0].digest == form.digest) {
      stop(fmt::format("line {} may have been sent before it was whole", first.line));
    }
  }
  if (starts_.pieces.was_found(first.name)) {
    stop(
        fmt::format("from line {} on it repeats rows from the middle of another of these logs, "
                    "which was sent",
                    first.line));
  }
  return first.is_whole ? chain : fetch(unended(first.name));
}

// Stops if the log is an array of one row, with which a longer one that was sent begins. It may be
// an early copy of that, or have an equal flow by chance. Returns whether more rows may yet come.
bool Matcher::refuse_early_array(bool complete) {
  const uint64_t grown = held_.front().name_grown;
  if (grown == 0 || !starts_.known.contains(grown) || fetch(grown).unchecked.empty()) return false;
  if (held_.size() > 1 || read(complete)) return false;
  if (!log_.ended()) return true;
  stop("it may be an older copy: its only row is the first of an array that was sent");
}

void Matcher::begin_chain(Chain chain) {
  if (chains_ == 1 && start_.opening.is_unique() && !starts_.known.contains(chain_.name)) {
    first_ = std::move(start_);
  }
  chain_ = std::move(chain);
  start_ = {chain_.producer, held_.front()};
  own_rivals_.reset();
  ++chains_;
}

void Matcher::enter(Chain chain) {
  doubted_.reset();
  begin_chain(std::move(chain));
  cursor_ = 0;
  checked_ = {};
  is_placed_ = true;
}

// The chain has no more receipts, so the first held entry is new unless another log begins there.
Matcher::Step Matcher::place(bool complete) {
  const Entry& first = held_.front();
  if (chain_.has_gap) refuse_gap();
  if (const uint64_t line = std::exchange(parted_at_, 0); line == first.line) refuse_parting(line);
  // Flows of one time may truly repeat, so they are doubted only where a run ended.
  const Opening& opening = start_.opening;
  const bool is_doubted =
      opening.is_unique() || (opening.shows_no_cycle() && opening.added() == chain_.matched);
  if ((is_doubted && refuse_copy(start_, complete)) || (first_ && refuse_copy(*first_, complete))) {
    return Step::kNothing;
  }
  // A join would not find a chain that is named after a cut line, so the rest gets one of its own.
  const bool follows_cut_name = chain_.next_seq == 1 && chain_.matched == 1 &&
                                !std::ranges::count(names_of(start_.entry), chain_.name);
  if (!is_placed_ && (first.follows_header || follows_cut_name)) {
    if (first.name != chain_.name && starts_.pending.contains(first.name)) return Step::kBlocked;
    enter(chain_for(first));
    return Step::kProgress;
  }
  for (const uint64_t name : names_of(first)) {
    if (!is_placed_ && name == chain_.name && try_own_rival(0)) return Step::kProgress;
    if (is_placed_ || name == chain_.name || !starts_.known.contains(name)) continue;
    if (starts_.pending.contains(name)) return Step::kBlocked;
    const auto seen = repeated_.find(name);
    fetched_ = seen == repeated_.end() ? fetch(name) : seen->second;
    if (fetched_.unchecked.empty()) {
      if (const std::optional<Step> step = await_part(name, complete)) return *step;
      continue;
    }
    // One equal entry stands for a whole log only if that log has no more.
    if (starts_.unfinished.contains(name) && fetched_.next_seq == 1) continue;
    trial_ = fetched_;
    return Step::kProgress;
  }
  // It may be a request of the next log that has taken the place of a row of this one.
  if (send_scout(first.line)) return Step::kProgress;
  report_doubt();
  entry_ = first;
  new_names_ = (follows_new_ ? new_names_ : 0) + first.name;
  pop_held();
  follows_new_ = true;
  is_placed_ = false;
  return Step::kNew;
}

// A log whose rows all wait has no receipts to be found by, so its entries are compared. A few of
// one second may be chance. Returns nothing if no such log begins at the first held entry.
std::optional<Matcher::Step> Matcher::await_part(uint64_t name, bool complete) {
  const auto [first, last] = starts_.waiting.equal_range(name);
  for (const auto& [key, part] : std::ranges::subrange(first, last)) {
    for (size_t i = 0; i < part.size(); ++i) {
      if (i == held_.size() && !read(complete)) {
        if (log_.ended()) break;
        return Step::kNothing;
      }
      if (held_[i].name != part[i].name) break;
      if (i + 1 == Pieces::kOpeningEntries || !is_of_one_second(i + 1)) return Step::kBlocked;
    }
  }
  return std::nullopt;
}

// Stops if the log begins again at the first held entry, with no header. Nothing shows where such a
// copy ends, or what was put into it. Returns whether more rows must come to tell.
bool Matcher::refuse_copy(const Start& start, bool complete) {
  if (held_.front().follows_header) return false;
  Opening::Copy copy(start.opening);
  for (size_t i = 0; !copy.is_whole(); ++i) {
    if (i == held_.size() && !read(complete)) return !log_.ended();
    if (!copy.goes_on_with(held_[i])) return false;
  }
  // A look-up sends what has been given for that producer.
  look_up_(start.producer);
  look_up_(chain_.producer);
  stop(fmt::format(
      "from line {} on it repeats itself from line {}, as a log does that is joined to its copy",
      held_.front().line, start.entry.line));
}

// Compares one more entry. Returns false if that shows a receipt not to match.
bool Matcher::check(bool complete) {
  Chain& chain = trial_ ? *trial_ : chain_;
  const Receipt receipt = chain.unchecked.front();
  const Entry& entry = held_[cursor_++];
  if (checked_.entries == 0) {
    checked_from_line_ = entry.line;
    overturned_.clear();
  }
  if (entry.reply) overturned_[entry.line] = entry.reply->digest - entry.digest;
  checked_.digest += entry.digest;
  if (++checked_.entries < receipt.entries) {
    // The log keeps its rows from a possible join on, which is seldom worth it this deep in a
    // batch.
    if (!trial_ && cursor_ > Replies::kRowsOfDoubt) log_.pass_joins(entry.place());
    if (cursor_ > kMaxHeldEntries) {
      if (trial_ && trial_was_chance(complete)) return true;
      drop_compared();
    }
    return true;
  }
  if (checked_.digest != receipt.digest && !was_cut(entry, receipt)) {
    --checked_.entries;
    if (trial_ || !held_a_cut_row(checked_.digest - entry.digest)) {
      ++checked_.entries;
      return false;
    }
    --cursor_;
    drop_compared();
    is_placed_ = false;
    return true;
  }
  chain.unchecked.pop_front();
  chain.matched += receipt.entries;
  checked_ = {};
  if (!trial_) {
    matched_ += receipt.entries;
  } else if (chain.unchecked.empty() ? trial_goes_on_otherwise(complete)
                                     : receipt.entries > 1 && trial_has_other_times(complete)) {
    drop_trial();
    return true;
  } else if (receipt.entries > 1 || chain.unchecked.empty()) {
    accept_trial();
  } else {
    return true;
  }
  const bool is_lone_next = !chain_.unchecked.empty() && chain_.unchecked.front().entries == 1;
  above_lone_ = is_lone_next ? log_.with_lines_below(entry) : Entry();
  drop_compared();
  is_placed_ = false;
  return true;
}

void Matcher::pop_held() {
  ++placed_;
  follows_new_ = false;
  start_.opening.add(held_.front());
  if (!is_scout_) log_.pass_joins(held_.front().place());
  held_.pop_front();
}

void Matcher::drop_compared() {
  for (; cursor_ > 0; --cursor_, pop_held()) watch_.see(held_.front().name);
}

void Matcher::accept_trial() {
  doubt_short_trial();
  begin_chain(*std::exchange(trial_, std::nullopt));
  matched_ += chain_.matched;
}

// The next receipt does not match, or the log has ended inside it.
Matcher::Step Matcher::mismatch(bool complete) {
  if (trial_ && (trial_was_chance(complete) || checked_.entries == 0)) return Step::kProgress;
  if (is_scout_) return Step::kProgress;
  if (chain_.matched > 0 && checked_.entries == cursor_ && send_scout()) return Step::kProgress;
  if (start_was_chance(complete)) return Step::kProgress;
  if (chains_ == 1 && chain_.name == start_.entry.name &&
      !fetch(chain_.name, rival_ + 1).unchecked.empty()) {
    return Step::kRestart;
  }

  const uint64_t size = chain_.unchecked.front().entries;
  if (chain_.matched > 0 && checked_.entries == cursor_) {
    const Entry first = held_.front();
    Chain other = chain_for(first);
    const bool is_known = !other.unchecked.empty() && other.name != chain_.name;
    const bool parts_here = size == 1 && first.is_whole && !first.may_be_reply && rival_ == 0 &&
                            other.unchecked.empty();
    if (parts_here && resumes_later(complete)) {
      stop(
          fmt::format("it is an edited copy of a log that was sent: line {} differs, and later "
                      "lines match",
                      first.line));
    }
    if (parts_from_another_file()) {
      if (parts_here) refuse_parting(first.line);
      if (is_known) parted_at_ = first.line;
    }
    if (parts_here) {
      refuse_other_successor(above_lone_, chain_.unchecked.front().digest);
      note_(
          fmt::format("it begins like a log that was sent, and is sent from line {}, where they "
                      "part",
                      first.line));
    }
    if (is_known || parts_here) {
      enter(std::move(other));
      return Step::kProgress;
    }
  }
  stop(fmt::format("it begins like a log that was sent, but from line {} on it {} a batch of {} {}",
                   checked_from_line_,
                   checked_.entries < size
                       ? "may be an older copy: it ends inside"
                       : "may be edited, or read with other flags: it differs from",
                   size, size == 1 ? "entry" : "entries"));
}

void Matcher::refuse_gap() const {
  stop(fmt::format("a restore lost its rows from line {} on, and some later ones were sent since",
                   held_.empty() ? log_.line_number() : held_.front().line));
}

void Matcher::stop(std::string_view how) const {
  throw Error(Code::kInvalid,
              "{}. The rest is not sent, since it could count twice. Put the rows that are new in "
              "a file of their own, or send all of it under another --sensor than {}",
              how, sensor_);
}

}  // namespace tidecp::ingest
