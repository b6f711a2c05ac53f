// How a Log pairs its rows again, from a line where another log may be joined to it.

#include <algorithm>
#include <ranges>

#include "tools/ingest/log.h"

namespace tidecp::ingest {

std::optional<uint64_t> Log::possible_join() const {
  return joins_.empty() ? std::nullopt : std::optional(joins_.front());
}

bool Log::may_join_between(uint64_t above, uint64_t line) const {
  const auto join = std::ranges::upper_bound(joins_, above);
  return join != joins_.end() && *join <= line;
}

void Log::pass_joins(uint64_t line) {
  while (!joins_.empty() && joins_.front() <= line) joins_.pop_front();
  while (kept_.size() > to_pair_again_ &&
         (joins_.empty() || kept_.front().entry.line < joins_.front())) {
    kept_.pop_front();
  }
}

void Log::suppose_join(const std::deque<Entry>& held) {
  const uint64_t line = joins_.front();
  pass_joins(line - 1);
  const auto paired = kept_ | std::views::take(kept_.size() - to_pair_again_);
  const auto is_row = [](const Kept& it) { return it.row.has_value(); };
  const size_t rows = std::ranges::count_if(paired, is_row);
  const auto below = std::ranges::lower_bound(held, line, {}, &Entry::place);
  const size_t given = held.end() - below;

  Replies fresh = replies_.cut_at(0);
  const size_t waiting_above = replies_.cut_at(line).waiting_count();
  aside_ = {.replies = std::exchange(replies_, std::move(fresh)),
            .paired = paired.size(),
            .as_read = {tally_.entries, tally_.replies},
            .above = {tally_.entries - given, tally_.replies - (rows - given)},
            .held_above = held.size() - given,
            .waiting_above = waiting_above,
            .entry = entry_,
            .line = std::string(line_)};
  go_back(0, aside_->above);
}

void Log::accept_join(std::deque<Entry>& held) {
  const uint64_t line = joins_.front();
  held.resize(aside_->held_above);
  for (Entry& entry : held) {
    if (entry.line >= line) entry = Entry(*entry.reply);
  }
  replies_ = aside_->replies.cut_at(line);
  go_back(0, aside_->above);
  aside_.reset();
  pass_joins(line);
}

void Log::reject_join() {
  replies_ = std::move(aside_->replies);
  go_back(aside_->paired, aside_->as_read);
  entry_ = std::move(aside_->entry);
  line_ = released_line_ = std::move(aside_->line);
  aside_.reset();
  pass_joins(joins_.front());
}

// To where only the first `paired` of the kept rows were paired.
void Log::go_back(size_t paired, Counts counts) {
  to_pair_again_ = kept_.size() - paired;
  tally_.entries = counts.entries;
  tally_.replies = counts.replies;
  line_ = {};
  ended_ = false;
}

// Returns whether the next kept row is now `entry_`.
bool Log::pair_again() {
  const Kept& kept = kept_[kept_.size() - to_pair_again_--];
  if (!kept.row) {
    replies_.start_over();
    return false;
  }
  entry_ = kept.entry;
  released_line_ = kept.line;
  if (pair(*kept.row, released_line_) == Replies::Verdict::kRequest) return true;
  if (!starts_json(kept.line)) left_out_[left_out_count_++ % left_out_.size()] = kept.line;
  return false;
}

}  // namespace tidecp::ingest
