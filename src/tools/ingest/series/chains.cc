#include "tools/ingest/series/chains.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/bytes.h"

namespace tidecp::ingest {
namespace {

// Each log is compared with as many of those before it as this allows, and at least a few.
constexpr size_t kMaxPairs = 1'000'000;
constexpr size_t kMinReach = 8;

// A run of short files is broken by a longer pause.
constexpr int64_t kMaxPause = 15 * kMaxDisorder;
constexpr size_t kMaxOpenRuns = 1024;

// A log may have its newest rows first.
Times times_of(const LogFile& file) {
  const int64_t first = file.timeline.first();
  if (file.timeline.last_end() + kMaxDisorder < first) return {file.timeline.last_end(), first};
  return {first, std::max(first, file.timeline.last())};
}

bool overlap(Times one, Times other, int64_t disorder) {
  if (other.first < one.first) std::swap(one, other);
  const int64_t shorter = std::min(one.last - one.first, other.last - other.first);
  return one.last - other.first > std::clamp(shorter / 2, disorder, parsers::kMaxReportGap);
}

// One exporter's next file moves on, however much the two overlap.
bool coincide(Times one, Times other) {
  const int64_t both = std::min(one.last, other.last) - std::max(one.first, other.first);
  const int64_t either = std::max(one.last, other.last) - std::min(one.first, other.first);
  return both > kMaxDisorder / 2 && 4 * both > 3 * either;
}

// What shows whether a log was written beside another.
struct Outline {
  explicit Outline(const LogFile& file) : times(times_of(file)), sure(times), log(file.file.log) {
    // That is the wrong end of a log that has its newest rows first.
    if (times.first == file.timeline.first()) {
      sure.last = std::clamp(file.timeline.surely_reached(), times.first, times.last);
    }
    std::ranges::copy_if(log, std::back_inserter(letters), absl::ascii_isalpha);
  }

  Times times;
  Times sure;  // Without the last rows, of which some may be from a fast clock.
  std::string_view log;
  std::string letters;  // Of its path, and those of its numbers that name a device.
};

// The less alike two names are, the less overlap it takes to show two devices.
bool are_of_two_devices(const Outline& one, const Outline& other) {
  if (one.letters != other.letters) return overlap(one.times, other.times, parsers::kSecond);
  if (one.log == other.log) return are_concurrent(one.sure, other.sure);
  return are_concurrent(one.times, other.times) || coincide(one.times, other.times);
}

// The path's runs of digits. The seconds of a time are left empty, since they come round as often
// as a device's number does.
std::vector<std::string_view> numbers_of(std::string_view path) {
  constexpr std::string_view kDigits = "0123456789";
  std::vector<std::string_view> numbers;
  size_t pairs = 0;
  for (size_t at = 0; (at = path.find_first_of(kDigits, at)) != path.npos;) {
    const std::string_view number = path.substr(at, path.find_first_not_of(kDigits, at) - at);
    const bool goes_on = at >= 2 && absl::ascii_isdigit(path[at - 2]) && path[at - 1] != '.';
    pairs = number.size() != 2 ? 0 : goes_on ? pairs + 1 : 1;
    numbers.push_back(pairs >= 3 ? std::string_view() : number);
    at += number.size();
  }
  return numbers;
}

// Files of a minute are too short to show that they were written side by side. But an unbroken run
// of them that keeps one of its path's numbers is long enough, and the number then names a device.
void name_devices(const Chain& logs, std::vector<Outline>& outlines) {
  using Field = std::pair<std::string, size_t>;  // A path's letters, and a place among its numbers.
  std::map<Field, std::map<std::string_view, Times>> runs;
  std::set<Field> devices;
  std::vector<std::vector<std::string_view>> numbers;
  for (size_t at = 0; at < logs.size(); ++at) {
    numbers.push_back(numbers_of(logs[at].back()->file.path));
    const Times own = outlines[at].times;
    if (own.last - own.first > 2 * kMaxDisorder) continue;
    for (Field field(outlines[at].letters, 0); field.second < numbers[at].size(); ++field.second) {
      if (devices.contains(field)) continue;
      std::map<std::string_view, Times>& open = runs[field];
      std::erase_if(open, [&](const auto& it) { return it.second.last + kMaxPause < own.first; });
      Times& run = open.try_emplace(numbers[at][field.second], own).first->second;
      run.last = std::max(run.last, own.first);
      for (const Times& other : std::views::values(open)) {
        if (&other != &run && are_concurrent(run, other)) devices.insert(field);
      }
      if (open.size() > kMaxOpenRuns) open.clear();
    }
  }
  for (size_t at = 0; at < logs.size() && !devices.empty(); ++at) {
    for (Field field(outlines[at].letters, 0); field.second < numbers[at].size(); ++field.second) {
      if (devices.contains(field))
        outlines[at].letters.append("/").append(numbers[at][field.second]);
    }
  }
}

std::vector<Outline> outlines_of(const Chain& logs) {
  std::vector<Outline> outlines;
  for (const Copies& copies : logs) outlines.emplace_back(*copies.back());
  name_devices(logs, outlines);
  return outlines;
}

// For rows of one second. Numbers and dates in names rise. The numbers of a rotation may fall, so
// there the files' times decide.
auto order_by_name(const Watched& file) {
  const std::string_view date = is_dated(file.path) ? file.path : std::string_view();
  return std::tuple(file.log.size(), std::string_view(file.log), file.is_live, date,
                    file.stamp.written);
}

// Logs of different kinds share no memory. What an unknown exporter's rows show of its habits holds
// only under its own header.
uint64_t kind_of(const LogFile& file) {
  const parsers::Sighting& record = file.timeline.first_record();
  return checksum(record.unit == parsers::Unit::kUnknown ? file.header : "",
                  2 * static_cast<uint64_t>(record.unit) + record.names_observer);
}

std::vector<Copies> copies_among(std::span<const LogFile* const> files) {
  Copies longest_first(files.begin(), files.end());
  std::ranges::stable_sort(longest_first, std::greater(), [](const LogFile* it) {
    return std::pair(it->file.text_bytes, it->file.is_live);
  });
  std::vector<Copies> all;
  std::map<uint32_t, std::vector<size_t>> by_mark;
  for (const LogFile* const file : longest_first) {
    std::vector<size_t>& alike = by_mark[file->opening.marks.front()];
    const auto same = std::ranges::find_if(
        alike, [&](size_t at) { return all[at].front()->opening.agrees_with(file->opening); });
    if (same != alike.end()) {
      all[*same].push_back(file);
    } else {
      alike.push_back(all.size());
      all.push_back({file});
    }
  }
  return all;
}

// The path's runs of digits and of letters, each hashed with its place, in sorted order.
std::vector<uint64_t> words_of(std::string_view path) {
  std::vector<uint64_t> words;
  uint64_t depth = std::ranges::count(path, '/');
  for (uint64_t place = 0; !path.empty();) {
    const auto is_alike = absl::ascii_isdigit(path[0]) ? absl::ascii_isdigit : absl::ascii_isalpha;
    const size_t size = std::ranges::find_if_not(path, is_alike) - path.begin();
    if (size > 0) words.push_back(checksum(path.substr(0, size), depth << 16 | place++));
    if (path[0] == '/') {
      --depth;
      place = 0;
    }
    path.remove_prefix(std::max<size_t>(size, 1));
  }
  std::ranges::sort(words);
  return words;
}

// Parts logs, which are in order of time, into chains with no concurrent ones. It begins with a
// chain for each, and joins those with the most similar names first.
class Parting {
 public:
  explicit Parting(const Chain& logs) : logs_(logs), outlines_(outlines_of(logs)) {
    for (size_t at = 0; at < logs.size(); ++at) {
      chain_of_.push_back(at);
      chains_.push_back({at});
    }
    for (const auto& [differs, distance, apart, later] : pairs()) join(later - apart, later);
  }

  void add_to(std::vector<Chain>& chains) const {
    for (const std::set<size_t>& members : chains_) {
      if (!members.empty()) chains.emplace_back();
      for (const size_t at : members) chains.back().push_back(logs_[at]);
    }
  }

 private:
  // Whether two names differ in letters, in how many words they differ, how many logs they lie
  // apart, and the later one.
  std::vector<std::array<size_t, 4>> pairs() const {
    const size_t reach = std::max(kMaxPairs / logs_.size(), kMinReach);
    std::vector<std::vector<uint64_t>> words;
    std::vector<std::array<size_t, 4>> pairs;
    std::vector<uint64_t> unlike;
    for (size_t later = 0; later < logs_.size(); ++later) {
      words.push_back(words_of(unpacked(logs_[later].back()->file.path)));
      for (size_t apart = 1; apart <= std::min(later, reach); ++apart) {
        const Outline& one = outlines_[later - apart];
        const Outline& other = outlines_[later];
        if (are_of_two_devices(one, other)) continue;
        unlike.clear();
        if (one.log != other.log) {
          std::ranges::set_symmetric_difference(words[later - apart], words[later],
                                                std::back_inserter(unlike));
        }
        pairs.push_back({one.letters != other.letters, unlike.size(), apart, later});
      }
    }
    std::ranges::sort(pairs);
    return pairs;
  }

  void join(size_t one, size_t other) {
    size_t from = chain_of_[one];
    size_t into = chain_of_[other];
    if (chains_[from].size() > chains_[into].size()) std::swap(from, into);
    const auto clashes = [&](size_t at) {
      const auto next = chains_[into].upper_bound(at);
      return (next != chains_[into].end() && are_of_two_devices(outlines_[at], outlines_[*next])) ||
             (next != chains_[into].begin() &&
              are_of_two_devices(outlines_[at], outlines_[*std::prev(next)]));
    };
    if (from == into || std::ranges::any_of(chains_[from], clashes)) return;
    for (const size_t at : chains_[from]) chain_of_[at] = into;
    chains_[into].merge(chains_[from]);
  }

  const Chain& logs_;
  const std::vector<Outline> outlines_;
  std::vector<size_t> chain_of_;
  std::vector<std::set<size_t>> chains_;
};

}  // namespace

bool are_concurrent(Times one, Times other) { return overlap(one, other, kMaxDisorder); }

bool has_concurrent_logs(const Chain& chain) {
  const std::vector<Outline> outlines = outlines_of(chain);
  return std::ranges::adjacent_find(outlines, are_of_two_devices) != outlines.end();
}

std::vector<Chain> chains_of(std::span<const LogFile* const> files) {
  std::map<uint64_t, Chain> kinds;
  for (Copies& copies : copies_among(files)) {
    Chain& logs = kinds[kind_of(*copies.front())];
    logs.push_back(std::move(copies));
  }
  std::vector<Chain> chains;
  for (Chain& logs : std::views::values(kinds)) {
    const bool has_late_records = std::ranges::any_of(
        logs, [](const Copies& it) { return it.back()->timeline.has_late_records(); });
    std::ranges::sort(logs, {}, [&](const Copies& it) {
      auto [first, last] = times_of(*it.back());
      if (has_late_records) first = std::min(first, it.back()->timeline.mean_first());
      return std::tuple(first / parsers::kSecond,
                        std::max(last, it.back()->timeline.last_end()) / parsers::kSecond,
                        order_by_name(it.back()->file));
    });
    if (logs.front().front()->span.first_record().names_observer || !has_concurrent_logs(logs)) {
      chains.push_back(std::move(logs));
    } else {
      Parting(logs).add_to(chains);
    }
  }
  return chains;
}

const LogFile& longest_before(const Copies& earlier, const Copies& next) {
  const Times times = times_of(*next.back());
  const auto found = std::ranges::find_if(earlier, [&](const LogFile* it) {
    return times_of(*it).last < times.last && !are_concurrent(times_of(*it), times);
  });
  return found == earlier.end() ? *earlier.front() : **found;
}

}  // namespace tidecp::ingest
