#include "tools/ingest/series/years.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <ranges>

#include "flows/number.h"

namespace tidecp::ingest {
namespace {

using Files = std::span<LogFile* const>;
using Month = absl::CivilMonth;

constexpr uint64_t kMostOfAYear = uint64_t{300} * 86400;

Month month_of(absl::Time time) { return absl::ToCivilMonth(time, absl::UTCTimeZone()); }
Month month_of(uint64_t seconds) { return month_of(absl::FromUnixSeconds(seconds)); }
Month last_month(const LogFile& file) {
  return Month(file.dates.last->year, file.dates.last->month);
}

// A zone or a nightly rotation may put the last write a day off.
bool was_written_in(const LogFile& file, Month month) {
  const absl::Time time = absl::FromChrono(file.file.stamp.written);
  return month_of(time - absl::Hours(24)) <= month && month <= month_of(time + absl::Hours(24));
}

// By its month alone, any copy that is made a year later would seem so.
bool was_written_a_year_later(const LogFile& file) {
  const absl::Duration delay =
      absl::FromChrono(file.file.stamp.written) - absl::FromUnixSeconds(file.dates.last_seconds);
  return delay >= absl::Hours(364 * 24) && delay <= absl::Hours(368 * 24);
}

// The time at which the file began when it was sent. It is 0 if its cursor does not say, or was
// made with other flags.
std::optional<uint64_t> start_as_sent(const LogFile& file, const Plan& plan, Catalog& catalog) {
  for (const auto& [slot, cursor] : catalog.family(file.first_records.front().key).logs) {
    if (!cursor.opening.agrees_with(file.opening)) continue;
    if (cursor.reading != reading_of(plan.flags, {})) return 0;
    const bool has_extent = cursor.extent && cursor.extent->name != 0;
    return has_extent ? cursor.extent->first / parsers::kSecond : cursor.trail.first_seconds;
  }
  return {};
}

// Under other names than a rotation's, both files must have been written when their rows were.
const LogFile* file_before(const LogFile& file, Files earlier) {
  const auto is_rotated = [&](const LogFile* it) { return is_rotated_before(it->file, file.file); };
  const auto was_written_before = [&](const LogFile* it) {
    return was_written_in(*it, last_month(*it)) && was_written_a_year_later(file);
  };
  const auto latest_first = std::views::reverse(earlier);
  auto found = std::ranges::find_if(latest_first, is_rotated);
  if (found == latest_first.end()) found = std::ranges::find_if(latest_first, was_written_before);
  const bool has_come = found != latest_first.end() && last_month(**found) <= month_of(absl::Now());
  return has_come ? *found : nullptr;
}

// Whether the files have the end of the year, and nothing of its middle.
bool skip_summer(Files files, int year) {
  const auto reaches = [&](int first, int last) {
    return std::ranges::any_of(files, [&](const LogFile* it) {
      return month_of(it->dates.first_seconds) <= Month(year, last) &&
             last_month(*it) >= Month(year, first);
    });
  };
  return reaches(12, 12) && !reaches(5, 9);
}

}  // namespace

void carry_years(std::vector<LogFile*> files, const Plan& plan, Catalog& catalog) {
  const std::optional<int> year = flows::parse_number<int>(plan.options.year);
  if (!year) return;
  const auto measure = [&](bool is_settled) {
    for (LogFile* const it : files) {
      if (it->dates.is_settled == is_settled && it->dates.measured_at != it->file.stamp) {
        it->measure_dates(plan.options);
        it->dates.is_settled |= it->dates.first_seconds != 0 && !it->dates.last;
      }
    }
    std::erase_if(files,
                  [](LogFile* it) { return it->dates.first_seconds == 0 || !it->dates.last; });
  };
  std::erase_if(files, [](const LogFile* it) { return it->first_records.empty(); });
  measure(false);
  if (std::ranges::all_of(files, [](const LogFile* it) { return it->dates.is_settled; })) return;
  measure(true);
  std::ranges::stable_sort(files, {}, [](const LogFile* it) { return it->file.stamp.written; });

  std::vector<LogFile*> earlier;
  std::vector<LogFile*> unsent;
  for (LogFile* const file : files) {
    LogFile::Dates& dates = file->dates;
    if (!std::exchange(dates.is_settled, true)) {
      const std::optional<uint64_t> sent = start_as_sent(*file, plan, catalog);
      if (!sent) unsent.push_back(file);
      if (sent > dates.first_seconds + kMostOfAYear) {
        const absl::CivilDay day =
            absl::ToCivilDay(absl::FromUnixSeconds(*sent), plan.options.times.zone());
        dates.before = {static_cast<uint32_t>(day.year()), day.month(), absl::GetYearDay(day) == 1};
      } else if (const LogFile* const before = file_before(*file, earlier);
                 before != nullptr && sent.value_or(0) == 0) {
        dates.before = before->dates.last;
      }
      if (dates.before) {
        file->glance(plan.options);
        file->measure_dates(plan.options);
      }
    }
    if (dates.last) earlier.push_back(file);
  }
  if (!skip_summer(earlier, *year)) return;
  for (LogFile* const file : unsent) {
    const Month first = month_of(file->dates.first_seconds);
    file->dates.is_in_doubt = file->dates.first_seconds != 0 && first < Month(*year, 5) &&
                              first + 12 <= month_of(absl::Now());
  }
}

}  // namespace tidecp::ingest
