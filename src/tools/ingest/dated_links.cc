#include "tools/ingest/dated_links.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <utility>

namespace tidecp::ingest {
namespace {

std::string_view unpacked(std::string_view path) {
  return path.substr(0, path.size() - (path.ends_with(".gz") ? 3 : 0));
}

// The end that two names share, without a part of a number.
std::string_view shared_end(std::string_view a, std::string_view b) {
  const auto differs = std::mismatch(a.rbegin(), a.rend(), b.rbegin(), b.rend()).first;
  const size_t start = a.find_first_not_of("0123456789", static_cast<size_t>(a.rend() - differs));
  return a.substr(std::min(start, a.size()));
}

}  // namespace

std::string series_of(const std::string& path) {
  constexpr size_t kYearDigits = 4;
  std::string log = log_of(path);
  if (path.starts_with(log)) return log;
  const std::string extension = std::filesystem::path(log).extension();
  const auto numbers = path | std::views::drop(log.size() - extension.size());
  const auto date = std::ranges::search_n(numbers, kYearDigits, true, {}, absl::ascii_isdigit);
  if (date.empty()) return path;
  return std::string(path.begin(), date.begin() - 1) + extension;
}

// Numbers count by their value, so flows.9.csv comes before flows.10.csv.
bool DatedLinks::InOrder::operator()(std::string_view a, std::string_view b) const {
  const auto take = [](std::string_view& name) {
    const size_t digits = std::min(name.find_first_not_of("0123456789"), name.size());
    const std::string_view part = name.substr(0, std::max<size_t>(digits, 1));
    name.remove_prefix(part.size());
    return std::pair(digits, part);
  };
  for (a = unpacked(a), b = unpacked(b); !a.empty() && !b.empty();) {
    if (const auto order = take(a) <=> take(b); order != 0) return order < 0;
  }
  return !b.empty();
}

std::vector<DatedLinks::Skipped> DatedLinks::follow(const Found& link) {
  const std::string& to = link.target;
  const std::string log = log_of(to);
  if (log == to) {
    targets_.erase(link.path);
    return {};
  }
  if (folders_.insert(std::filesystem::path(to).parent_path()).second) {
    for (const std::string& path : paths_beside(to)) {
      const auto file = log_of(path) == path ? std::nullopt : find_file(path);
      if (file && file->is_regular && file->stamp.bytes > 0) old_[log_of(path)].insert(path);
    }
  }
  const std::string from = std::exchange(targets_[link.path], to);
  if (from == to || log_of(from) != log) return {};
  std::vector<Skipped> skipped;
  for (const std::string& path : paths_beside(to)) {
    const bool is_between = InOrder()(from, path) && InOrder()(path, to);
    if (!is_between || log_of(path) != log || old_[log].contains(path)) continue;
    if (const auto file = find_file(path); file && file->is_regular) {
      skipped.push_back(
          {*file, unpacked(path).ends_with(shared_end(unpacked(from), unpacked(to)))});
    }
  }
  return skipped;
}

std::optional<Found> DatedLinks::file_before(const Found& link) const {
  const auto old = old_.find(log_of(link.target));
  if (old == old_.end() || old->first == link.target) return {};
  const auto next = old->second.lower_bound(link.target);
  if (next == old->second.begin()) return {};
  const std::string& before = *std::prev(next);
  return series_of(before) == series_of(link.target) ? find_file(before) : std::nullopt;
}

}  // namespace tidecp::ingest
