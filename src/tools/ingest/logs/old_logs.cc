#include "tools/ingest/logs/old_logs.h"

#include <algorithm>

#include "tools/ingest/logs/old_names.h"

namespace tidecp::ingest {
namespace {

constexpr size_t kTrialFlows = 64;
constexpr uint64_t kFewFlows = 8;         // Fewer, of one second, may be in another log by chance.
constexpr uint64_t kLoneEntries = 2;      // A log's first entries had a batch each.
constexpr uint64_t kMaxRowsAbove = 1000;  // Of those left out above the first flow, that are named.

// Whether the records begin with 8 different ones of two times, which only a copy repeats.
bool is_telling(Records records) {
  Cursor start;
  for (const Record& record : within_log(records, Opening::kMaxSize)) start.add(record);
  return start.opening.distinct() == Opening::kVaried &&
         spans_times(records.first(start.opening.size()));
}

}  // namespace

size_t OldLogs::mark(std::span<Record> records, bool is_all) {
  if (run_.catalog.old_producers().empty()) return records.size();
  size_t marked = 0;
  try {
    while (marked < records.size() && mark_one(records.subspan(marked), is_all)) ++marked;
  } catch (const Error& error) {
    has_refused_ = error.code() == Code::kInvalid;
    if (marked == 0 || error.code() != Code::kInvalid) throw;
    return marked;  // The next call meets the same fault.
  }
  if (is_all && records.empty() && checked_.entries > 0) {
    has_refused_ = true;
    throw Error(
        Code::kInvalid,
        "from line {} on it begins as a log that an earlier release sent, and ends amid one "
        "of its batches. It may be an older copy, or be read in another way now, so no more of it "
        "is sent",
        first_line_);
  }
  return marked;
}

// Returns false if only more records can tell.
bool OldLogs::mark_one(std::span<Record> records, bool is_all) {
  Record& record = records.front();
  if (record.header) {
    if (unchecked_.empty()) first_line_ = 0;
    header_ = *record.header;
    records_ = flows_ = 0;
    other_names_.clear();
    taken_.clear();
  }
  if (flows_ == 0 && (record.old_digest || records_ < kMaxRowsAbove)) {
    std::ranges::copy_if(other_names(record, header_, run_.plan.options),
                         std::back_inserter(other_names_),
                         [&](uint64_t it) { return is_known(it); });
  }
  if (record.old_digest) {
    if (!unchecked_.empty() && may_leave_at(record)) unchecked_.clear();
    if (unchecked_.empty() && !begin(records, is_all)) return false;
    follows_old_log_ = !unchecked_.empty();
    if (follows_old_log_) check(record);
    ++flows_;
  }
  ++records_;
  return true;
}

// Where a run had ended, another log may follow an older state of this one.
bool OldLogs::may_leave_at(const Record& record) const {
  const Receipt& next = unchecked_.front();
  return checked_.entries == 0 &&
         (next.entries == 1 ? next.digest != *record.old_digest : flows_ == 0) &&
         is_known(name_of(record));
}

uint64_t OldLogs::name_of(const Record& record) const {
  const parsers::Options& options = run_.plan.options;
  return record.counts() ? old_name(record, options) : name_if_kept(record, header_, options);
}

void OldLogs::check(Record& record) {
  const Receipt& next = unchecked_.front();
  if (next.first != next_seq_) {
    throw Error(Code::kInvalid,
                "a restore lost its rows from line {} on, and an earlier release then sent later "
                "ones. No more of it is sent, since those could count twice",
                record.line);
  }
  record.was_sent_before = true;
  if (checked_.entries + 1 < next.entries) {
    ++checked_.entries;
    checked_.digest += *record.old_digest;
    return;
  }
  if (checked_.digest + *record.old_digest != next.digest) refuse(first_line_);
  checked_ = {};
  next_seq_ = next.last + 1;
  unchecked_.pop_front();
}

// Takes up the receipts of the log that begins with the first record, if there is one. Returns as
// mark_one() does.
bool OldLogs::begin(std::span<Record> records, bool is_all) {
  Record& first = records.front();
  std::vector<uint64_t> names = flows_ == 0 ? other_names_ : std::vector<uint64_t>();
  const uint64_t own = name_of(first);
  if (flows_ > 0 && taken_.contains(own) && !is_telling(records)) return true;
  for (const uint64_t name : {own, unended(own)}) {
    if (is_known(name)) names.push_back(name);
  }
  // Its first entry may have been a row below this one, such as the request of a sampled reply.
  for (const Record& record : within_log(records, flows_ == 0 ? kTrialFlows : 0)) {
    const uint64_t name = record.old_digest ? 0 : name_if_kept(record, header_, run_.plan.options);
    if (is_known(name)) names.push_back(name);
  }
  if (names.empty()) return true;
  const std::optional<Trial> trial = best_trial(names, records, is_all);
  if (!trial) return false;
  const bool is_amid_new_rows = flows_ > 0 && !follows_old_log_;
  const auto is_few = [&](size_t size) {
    return size < kFewFlows && !spans_times(records.first(std::min(size, records.size())));
  };
  if (trial->outcome == Trial::Outcome::kDiffers) {
    // Unless it sent some of them, the rows above may all be ones that the earlier release left
    // out.
    if (first_line_ > 0 && trial->matched < kLoneEntries) return true;
    refuse(first.line);
  }
  if (trial->outcome == Trial::Outcome::kOpen && is_amid_new_rows && is_few(records.size())) {
    return true;
  }
  if (!run_.plan.site.empty()) {
    throw Error(Code::kInvalid,
                "from line {} on it was sent without --site, and its rows could count twice. If it "
                "is another log, give another --sensor",
                first.line);
  }
  if (trial->outcome == Trial::Outcome::kSame && is_amid_new_rows && is_few(trial->matched)) {
    listener_.fail(
        fmt::format("from line {} on it has the {} flows of a short log that an earlier release "
                    "sent, and those are not sent again. If that log is not joined into this file, "
                    "send them under another "
                    "--sensor",
                    first.line, trial->matched));
  }
  unchecked_.assign(trial->receipts->begin(), trial->receipts->end());
  next_seq_ = 0;
  first_line_ = first.line;
  taken_.insert(own);
  first.begins_old_log = flows_ > 0;
  return true;
}

// Nothing if only more records can tell.
std::optional<OldLogs::Trial> OldLogs::best_trial(std::span<const uint64_t> names, Records records,
                                                  bool is_all) {
  std::vector<uint64_t> sums = {0};  // Of the digests of the first flows.
  for (const Record& record : records) {
    if (record.old_digest) sums.push_back(sums.back() + *record.old_digest);
    if (sums.size() > kTrialFlows) break;
  }
  Trial best{.outcome = Trial::Outcome::kDiffers};
  for (const uint64_t name : names) {
    for (const std::string& producer : run_.catalog.old_producers().at(name)) {
      Trial trial{.outcome = Trial::Outcome::kSame, .receipts = &receipts_of(producer)};
      uint64_t seq = 0;
      for (const Receipt& receipt : *trial.receipts) {
        const uint64_t end = trial.matched + receipt.entries;
        if (end >= sums.size() || std::exchange(seq, receipt.last + 1) != receipt.first) {
          trial.outcome = Trial::Outcome::kOpen;
        } else if (sums[end] - sums[trial.matched] != receipt.digest) {
          trial.outcome = Trial::Outcome::kDiffers;
        }
        if (trial.outcome != Trial::Outcome::kSame) break;
        trial.matched = end;
      }
      if (trial.outcome == Trial::Outcome::kOpen && !is_all && sums.size() <= kTrialFlows)
        return {};
      if (std::tie(trial.matched, trial.outcome) > std::tie(best.matched, best.outcome))
        best = trial;
    }
  }
  return best;
}

const std::vector<Receipt>& OldLogs::receipts_of(const std::string& producer) {
  auto kept = receipts_.find(producer);
  if (kept == receipts_.end()) {
    kept = receipts_.emplace(producer, run_.catalog.destination().receipts(producer)).first;
  }
  return kept->second;
}

void OldLogs::refuse(uint64_t line) const {
  throw Error(Code::kInvalid,
              "from line {} on it begins as a log that an earlier release sent, but now gives "
              "other entries: that release read it in another way, it had other flags, or it was "
              "edited. No more of it is sent, since its rows could count twice. Leave it out, and "
              "put any new rows in a file of their own",
              line);
}

}  // namespace tidecp::ingest
